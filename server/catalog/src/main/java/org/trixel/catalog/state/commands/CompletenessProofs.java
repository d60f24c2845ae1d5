package org.trixel.catalog.state.commands;

import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.trixel.catalog.placement.CopyRule;
import org.trixel.catalog.placement.TileMap;
import org.trixel.catalog.placement.TileSplit;
import org.trixel.catalog.state.tables.DiskTable;
import org.trixel.catalog.state.tables.StateTransition;
import org.trixel.catalog.v1.ProofSet;
import org.trixel.model.federation.Member;
import org.trixel.protocol.v1.CompletenessProof;

/**
 * Evaluates completeness proofs. A proof is a node's statement that it has every piece that it should have, of the
 * batches made up to some log entry, except in the slots that it lists. Copies are released only on such proof: this
 * class says whether a slot move or a tile split may be switched, and whether a slot is safe without a node that
 * leaves. The state machine has the last word, but a node may ask first, to see whether a change is worth proposing.
 */
public final class CompletenessProofs {
    private final CopyRule copyRule;
    private final Map<String, BitSet> incomplete = new HashMap<>();

    /** Takes each proof at its word. */
    public CompletenessProofs(Collection<CompletenessProof> proofs, CopyRule copyRule) {
        this.copyRule = copyRule;
        for (CompletenessProof proof : proofs) {
            incomplete.put(
                    proof.getSignature().getNode(),
                    BitSet.valueOf(proof.getIncompleteSlots().toByteArray()));
        }
    }

    /**
     * The proofs that still count: not those of nodes that have restarted or lost their disks since, and none if the
     * tile map has changed.
     */
    static CompletenessProofs stillValid(StateTransition transition, ProofSet set) {
        boolean isCurrent = set.getLogIndex() >= transition.map().index()
                && set.getLogIndex() < transition.head().getIndex();
        return new CompletenessProofs(
                set.getProofsList().stream()
                        .filter(proof -> isCurrent && DiskTable.honours(transition.store(), proof.getSignature()))
                        .toList(),
                transition.copyRule());
    }

    public boolean isComplete(Member node, int slot) {
        BitSet lacking = incomplete.get(node.name());
        return lacking != null && !lacking.get(slot);
    }

    /** Whether those of a slot's holders that are complete meet the copy rule. */
    boolean isSafe(int slot, List<Member> holders) {
        return copyRule.isMet(
                holders.stream().filter(holder -> isComplete(holder, slot)).toList());
    }

    /** Whether a slot's next holders can do without those that leave. */
    public boolean allowMove(TileMap map, int slot) {
        List<Member> next = map.moves().get(slot);
        return next != null
                && (isSafe(slot, next) || map.onlyMakesUp(slot, next))
                && next.stream().allMatch(node -> map.holdersOfSlot(slot).contains(node) || isComplete(node, slot));
    }

    /** Whether a split's children can do without their parent. */
    public boolean allowSplit(TileMap map, TileSplit split) {
        return split.isPending() && split.slots().stream().allMatch(slot -> isSafe(slot, map.holdersOfSlot(slot)));
    }
}
