#pragma once

#include "protocol/wire/channel.h"
#include "sim/checker.h"

namespace quorra::simulated {

// One epoch of the published ledger, as much as a reader needs.
struct View {
  Epoch epoch = 0;
  ProposalId proposal = 0;
  std::vector<RunId> manifest;
  std::vector<std::vector<Address>> holders;  // of each shard
};

// Reads the ledger and the maps as the query service does, and shows the checker all that it gets.
class Viewer {
 public:
  using LedgerReader = std::function<void(const protocol::LedgerState&, coordinator::Coordinator&)>;

  Viewer(Cluster& cluster, Checker& checker)
      : cluster_(cluster), checker_(checker), node_(cluster.add_node("viewer")) {}

  // Asks every coordinator, even one that is paused or deposed. `reader` is called for each that
  // answers, which may be none.
  void submit(const std::vector<protocol::Operation>& operations, LedgerReader reader);
  void view(Duration pin, std::function<void(const View&)> done);
  // All steps of one field. If the holder stays silent, `done` is never called. With `kept_from`,
  // it reads not the maps but the kept values of `most_runs`, from that place in the manifest.
  static constexpr uint32_t kKeptRunsAtOnce = 5;  // so many cross even the slowest link in time
  void read(const View& view, ShardId shard, uint32_t field, const Address& holder,
            std::function<void(wire::Answer::Status, ByteView)> done,
            std::optional<uint32_t> kept_from = {}, uint32_t most_runs = kKeptRunsAtOnce);
  // Asks the holder to keep the view's epoch in memory, as a snapshot does.
  void keep(const View& view, ShardId shard, const Address& holder);

 private:
  void send(const wire::Read& read, const Address& holder,
            std::function<void(wire::Answer::Status, ByteView)> done);

  Cluster& cluster_;
  Checker& checker_;
  Node& node_;
  uint64_t reads_ = 0;
  std::map<uint64_t, protocol::Channel> channels_;
};

}  // namespace quorra::simulated
