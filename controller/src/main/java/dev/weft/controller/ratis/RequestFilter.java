package dev.weft.controller.ratis;

import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.util.TransmitStatusRuntimeExceptionInterceptor;

/**
 * Turns away the requests that Ratis must not see.
 *
 * <ul>
 *   <li>All, until the Raft instance's group has started: Ratis would begin to install a snapshot before it has a log.
 *   <li>Those for an earlier instance on the same port. Ratis does not check whom a request names, so this instance's answers
 *       would count as that voter's, though it has neither that voter's log nor its votes.
 * </ul>
 */
record RequestFilter(RaftPeerId self, BooleanSupplier started) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (!started.getAsBoolean()) {
            call.close(Status.UNAVAILABLE.withDescription("this Raft instance has not started"), new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return TransmitStatusRuntimeExceptionInterceptor.instance()
                .interceptCall(call, headers, (same, _) -> checking(next.startCall(same, headers)));
    }

    private <Q> ServerCall.Listener<Q> checking(ServerCall.Listener<Q> ratis) {
        return new SimpleForwardingServerCallListener<>(ratis) {
            private boolean refused;

            @Override
            public void onMessage(Q request) {
                if (!isForThisInstance(request)) {
                    refused = true;
                    throw Status.UNAVAILABLE
                            .withDescription("that Raft instance is gone")
                            .asRuntimeException();
                }
                super.onMessage(request);
            }

            @Override
            public void onHalfClose() {
                if (!refused) {
                    super.onHalfClose();
                }
            }
        };
    }

    private boolean isForThisInstance(Object request) {
        return request instanceof Message message
                && message.getAllFields().values().stream()
                        .anyMatch(field -> field instanceof RaftRpcRequestProto header
                                && header.getReplyId().equals(self.toByteString()));
    }
}
