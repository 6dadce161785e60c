package io.holdfast.benchmarks.jraft;

import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcServer;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/** Starts a tuned JRaft node on its RocksDB log. */
final class JRaftNodes {
    private static final String GROUP_ID = "holdfast";

    /** The library's own timer is only the fallback behind {@link HeartbeatDetector}. */
    private static final int ELECTION_TIMEOUT_MS = 1000;

    private JRaftNodes() {}

    /** The RPC port of a member follows its link port. */
    static PeerId toPeerId(InetSocketAddress linkAddress) {
        if (!linkAddress.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException(linkAddress + " is not loopback, and JRaft's RPC has no authentication");
        }
        return new PeerId(linkAddress.getAddress().getHostAddress(), linkAddress.getPort() + 1);
    }

    static NodeImpl startNode(List<PeerId> peers, PeerId self, Path directory, StateMachine stateMachine) {
        var options = new NodeOptions();
        options.setInitialConf(new Configuration(peers));
        options.setFsm(stateMachine);
        options.setLogUri(directory.resolve("jraft-log").toString());
        options.setRaftMetaUri(directory.resolve("jraft-meta").toString());
        options.setElectionTimeoutMs(ELECTION_TIMEOUT_MS);
        options.setDisableCli(true);
        options.setRaftOptions(createRaftOptions());
        // The library's own factory would bind every interface.
        RpcServer server = new BoltRpcServer(new com.alipay.remoting.rpc.RpcServer(self.getIp(), self.getPort(), true));
        RaftRpcServerFactory.addRaftRequestProcessors(server);
        return (NodeImpl) new RaftGroupService(GROUP_ID, self, options, server).start();
    }

    private static RaftOptions createRaftOptions() {
        var options = new RaftOptions();
        options.setSync(true);
        options.setSyncMeta(true);
        options.setReplicatorPipeline(true);
        options.setOpenStatistics(false);
        options.setMaxElectionDelayMs(100);
        return options;
    }
}
