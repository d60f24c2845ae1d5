package org.trixel.formats.read.hdf5;

import io.jhdf.Constants;
import io.jhdf.ObjectHeader;
import io.jhdf.btree.BTreeV2;
import io.jhdf.btree.record.AttributeNameForIndexedAttributesRecord;
import io.jhdf.dataset.DatasetReader;
import io.jhdf.exceptions.HdfException;
import io.jhdf.object.datatype.ArrayDataType;
import io.jhdf.object.datatype.DataType;
import io.jhdf.object.datatype.EnumDataType;
import io.jhdf.object.datatype.FixedPoint;
import io.jhdf.object.datatype.FloatingPoint;
import io.jhdf.object.message.AttributeInfoMessage;
import io.jhdf.object.message.AttributeMessage;
import io.jhdf.storage.HdfBackingStorage;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.formats.read.array.ArrayAttributes;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Reads the attributes of HDF5 datasets and groups. jHDF decodes each attribute, but they are listed here, because of
 * the faults in the library that {@link AttributeHeap} describes.
 */
record Hdf5Attributes(HdfBackingStorage storage) {
    /** For each of a dataset's dimensions, this is given as the address of its first scale, or -1. */
    static final String DIMENSION_LIST = "DIMENSION_LIST";

    private static final int SHARED_MESSAGE_BIT = 1;

    ArrayAttributes of(ObjectHeader header) {
        var values = new HashMap<String, List<Object>>();
        List<AttributeMessage> messages = header.getMessagesOfType(AttributeMessage.class);
        if (messages.stream().anyMatch(message -> Hdf5Text.hasLostLetters(message.getName()))) {
            for (ByteBuffer bytes : HeaderMessages.all(AttributeMessage.MESSAGE_TYPE, storage, header.getAddress())) {
                values.put(nameIn(bytes), valuesOf(new AttributeMessage(bytes, storage, new BitSet())));
            }
        } else {
            messages.forEach(message -> values.put(message.getName(), valuesOf(message)));
        }
        for (AttributeInfoMessage dense : header.getMessagesOfType(AttributeInfoMessage.class)) {
            if (dense.getFractalHeapAddress() != Constants.UNDEFINED_ADDRESS) {
                addFromHeap(dense, values);
            }
        }
        return new ArrayAttributes(values);
    }

    private void addFromHeap(AttributeInfoMessage dense, Map<String, List<Object>> values) {
        var heap = new AttributeHeap(storage, dense.getFractalHeapAddress());
        var index = new BTreeV2<AttributeNameForIndexedAttributesRecord>(storage, dense.getAttributeNameBTreeAddress());
        for (AttributeNameForIndexedAttributesRecord entry : index.getRecords()) {
            if (entry.getFlags().get(SHARED_MESSAGE_BIT)) {
                throw new UnreadableFile("its objects share their attributes. Rewrite it with `nccopy -k netCDF-4`");
            }
            ByteBuffer bytes = heap.message(entry.getHeapId());
            String name = nameIn(bytes);
            try {
                values.put(name, valuesOf(new AttributeMessage(bytes, storage, entry.getFlags())));
            } catch (HdfException | IllegalArgumentException e) {
                // A type that jHDF lacks need not keep the rest of the file from being read.
                values.put(name, ArrayAttributes.UNREADABLE);
            }
        }
    }

    /** Version 3 of the message has one more byte before the name. */
    private static String nameIn(ByteBuffer message) {
        return StandardCharsets.UTF_8
                .decode(message.slice(message.get(0) < 3 ? 8 : 9, Short.toUnsignedInt(message.getShort(2))))
                .toString()
                .trim();
    }

    private List<Object> valuesOf(AttributeMessage message) {
        if (message.getDataBuffer() == null) {
            return List.of();
        }
        // An enumeration's fill value is wanted as its number, not its label.
        DataType type =
                message.getDataType() instanceof EnumDataType labels ? labels.getBaseType() : message.getDataType();
        var values = new ArrayList<>();
        if (Hdf5Text.isText(type)) {
            Hdf5Text.split(
                            type,
                            message.getDataBuffer(),
                            Math.toIntExact(message.getDataSpace().getTotalLength()),
                            storage)
                    .forEach(bytes -> values.add(Hdf5Text.decode(bytes)));
        } else if (isPlain(type)) {
            flatten(decode(message, type), values);
        } else if (message.getName().equals(DIMENSION_LIST) && decode(message, type) instanceof Object[] axes) {
            for (Object scales : axes) {
                values.add(scales instanceof long[] addresses && addresses.length > 0 ? addresses[0] : -1L);
            }
        } else {
            return ArrayAttributes.UNREADABLE;
        }
        return values;
    }

    private Object decode(AttributeMessage message, DataType type) {
        return DatasetReader.readDataset(
                type, message.getDataBuffer(), message.getDataSpace().getDimensions(), storage);
    }

    private static boolean isPlain(DataType type) {
        return switch (type) {
            case FixedPoint _, FloatingPoint _ -> true;
            case ArrayDataType array ->
                array.getBaseType() instanceof FixedPoint || array.getBaseType() instanceof FloatingPoint;
            default -> false;
        };
    }

    private static void flatten(Object data, List<Object> flat) {
        if (data.getClass().isArray()) {
            for (int index = 0; index < Array.getLength(data); index++) {
                flatten(Array.get(data, index), flat);
            }
        } else {
            flat.add(data);
        }
    }
}
