package org.trixel.node.auth;

import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import org.trixel.catalog.v1.DescribePeerRequest;
import org.trixel.catalog.v1.Description;
import org.trixel.catalog.v1.Registration;

/**
 * The one call that a node may make after it has left: the catalog's {@code Describe}, by which it learns so, and
 * stops. Its request is never read, since that could offer or withdraw a seat, or be of any size. Its reply says only
 * who has left, and which catalog.
 */
final class FormerMemberCall extends SimpleForwardingServerCall<DescribePeerRequest, Description> {
    private FormerMemberCall(ServerCall<DescribePeerRequest, Description> call) {
        super(call);
    }

    @SuppressWarnings("unchecked") // The caller has checked the method.
    static <Q, R> ServerCall.Listener<Q> answer(
            String former, ServerCall<Q, R> describe, Metadata headers, ServerCallHandler<Q, R> next) {
        var call = new FormerMemberCall((ServerCall<DescribePeerRequest, Description>) describe);
        var catalog = ((ServerCallHandler<DescribePeerRequest, Description>) next).startCall(call, headers);
        catalog.onMessage(DescribePeerRequest.newBuilder()
                .setAsker(Registration.newBuilder().setNode(former))
                .build());
        catalog.onHalfClose();
        return new ServerCall.Listener<>() {};
    }

    @Override
    public void request(int messages) {}

    @Override
    public void sendMessage(Description whole) {
        Description.Builder told =
                Description.newBuilder().setAskerHasLeft(true).setBootstrapId(whole.getBootstrapId());
        // A node of format 6's release believes no peer that lacks a removal of which it knows.
        told.addAllFormerMembers(whole.getFormerMembersList());
        if (whole.hasSuccessor()) {
            // It believes only its own catalog, so it must hear of a recovery that it has missed.
            told.setSuccessor(whole.getSuccessor());
        }
        super.sendMessage(told.build());
    }
}
