package org.trixel.formats.read.hdf5;

import io.jhdf.Constants;
import io.jhdf.ObjectHeader;
import io.jhdf.Utils;
import io.jhdf.api.Group;
import io.jhdf.api.Node;
import io.jhdf.btree.BTreeV2;
import io.jhdf.btree.record.LinkNameForIndexedGroupRecord;
import io.jhdf.dataset.DatasetLoader;
import io.jhdf.object.message.DataSpaceMessage;
import io.jhdf.object.message.DataTypeMessage;
import io.jhdf.object.message.LinkInfoMessage;
import io.jhdf.object.message.LinkMessage;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.trixel.formats.read.array.UnreadableFile;

/**
 * Lists a group's children by their true names. jHDF loses letters, as {@link Hdf5Text} says, and keeps only one of the
 * children whose names then look alike.
 */
record Hdf5Links(HdfBackingStorage storage) {
    SortedMap<String, Node> childrenOf(Group group) {
        SortedMap<String, Node> listed = new TreeMap<>(group.getChildren());
        if (listed.keySet().stream().noneMatch(Hdf5Text::hasLostLetters)) {
            return listed;
        }
        ObjectHeader header = ObjectHeader.readObjectHeader(storage, group.getAddress());
        if (!header.hasMessageOfType(LinkInfoMessage.class)) {
            // A group of the old kind has no flags, and jHDF reads its names as UTF-8.
            return listed;
        }
        SortedMap<String, Node> children = new TreeMap<>();
        for (ByteBuffer bytes : linksOf(header)) {
            String name = nameIn(bytes.duplicate().order(ByteOrder.LITTLE_ENDIAN));
            LinkMessage link = LinkMessage.fromBuffer(bytes, storage.getSuperblock());
            if (link.getLinkType() != LinkMessage.LinkType.HARD) {
                continue;
            }
            ObjectHeader child = ObjectHeader.readObjectHeader(storage, link.getHardLinkAddress());
            if (child.hasMessageOfType(DataSpaceMessage.class)) {
                children.put(name, DatasetLoader.createDataset(storage, child, name, group));
            } else if (!child.hasMessageOfType(DataTypeMessage.class)) {
                children.put(
                        name,
                        listed.values().stream()
                                .filter(node -> node instanceof Group && node.getAddress() == child.getAddress())
                                .findFirst()
                                .orElseThrow(() -> new UnreadableFile(
                                        "its group %s cannot be told from another. Rename it in ASCII, with `ncrename -g`",
                                        name)));
            }
        }
        return children;
    }

    private List<ByteBuffer> linksOf(ObjectHeader group) {
        LinkInfoMessage dense = group.getMessageOfType(LinkInfoMessage.class);
        if (dense.getBTreeNameIndexAddress() == Constants.UNDEFINED_ADDRESS) {
            return HeaderMessages.all(LinkMessage.MESSAGE_TYPE, storage, group.getAddress());
        }
        var heap = new AttributeHeap(storage, dense.getFractalHeapAddress());
        return new BTreeV2<LinkNameForIndexedGroupRecord>(storage, dense.getBTreeNameIndexAddress())
                .getRecords().stream().map(entry -> heap.message(entry.getId())).toList();
    }

    /** Its flags say whether a creation order, a type and a character set precede the name, and how wide its length is. */
    private static String nameIn(ByteBuffer link) {
        int flags = link.get(1);
        link.position(2 + ((flags & 4) != 0 ? Long.BYTES : 0) + Integer.bitCount(flags & (8 | 16)));
        byte[] name = new byte[Math.min(Utils.readBytesAsUnsignedInt(link, 1 << (flags & 3)), link.remaining())];
        link.get(name);
        return Hdf5Text.decode(name);
    }
}
