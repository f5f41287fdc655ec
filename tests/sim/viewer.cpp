#include "sim/viewer.h"

#include <numeric>

namespace quorra::simulated {

void Viewer::submit(const std::vector<protocol::Operation>& operations, LedgerReader reader) {
  for (CoordinatorMachine& machine : cluster_.coordinators) {
    machine.call([this, operations, reader](coordinator::Coordinator& coordinator) {
      const auto show = [this, reader, &coordinator,
                         floor = checker_.floor()](const protocol::LedgerState* ledger) {
        if (!ledger) return;
        checker_.shown(*ledger, floor);
        reader(*ledger, coordinator);
      };
      operations.empty() ? coordinator.read(show) : coordinator.submit(operations, show);
    });
  }
}

void Viewer::view(Duration pin, std::function<void(const View&)> done) {
  submit(
      {}, [pin, done](const protocol::LedgerState& ledger, coordinator::Coordinator& coordinator) {
        const auto manifest = ledger.manifest(ledger.epoch());
        View view{
            ledger.epoch(), ledger.at(ledger.epoch()).proposal, {manifest.begin(), manifest.end()}};
        for (ShardId shard = 0; shard < ledger.shards(); ++shard) {
          auto& addresses = view.holders.emplace_back();
          for (const RankName& rank : ledger.holders(shard)) {
            addresses.push_back(ledger.members().at(rank).card.address);
          }
        }
        if (pin > 0s) coordinator.pin(view.epoch, pin);
        done(view);
      });
}

void Viewer::read(const View& view, ShardId shard, uint32_t field, const Address& holder,
                  std::function<void(wire::Answer::Status, ByteView)> done,
                  std::optional<uint32_t> kept_from, uint32_t most_runs) {
  wire::Read read{++reads_, view.epoch, view.proposal, shard, field};
  read.steps.resize(cluster_.layout.fields[field].steps);
  std::iota(read.steps.begin(), read.steps.end(), 0);
  checker_.pose(read);
  if (kept_from) {
    const estimator::Slab slab = cluster_.layout.slab(shard, cluster_.layout.slab_index(field, 0));
    const uint32_t runs = std::min<uint32_t>(most_runs, view.manifest.size() - *kept_from);
    read.values = {*kept_from, runs, slab.first_cell, slab.cells};
  }
  send(read, holder, std::move(done));
}

void Viewer::keep(const View& view, ShardId shard, const Address& holder) {
  send({++reads_, view.epoch, view.proposal, shard}, holder,
       [](wire::Answer::Status status, ByteView) {
         QUORRA_CHECK(status != wire::Answer::Status::kBadQuestion);
       });
}

void Viewer::send(const wire::Read& read, const Address& holder,
                  std::function<void(wire::Answer::Status, ByteView)> done) {
  const auto receive = [this, read, done = std::move(done)](wire::Message& message,
                                                            Buffer payload) {
    if (!std::holds_alternative<wire::Answer>(message)) throw CorruptData("not an answer");
    const wire::Answer::Status status = std::get<wire::Answer>(message).status;
    if (status == wire::Answer::Status::kOk) checker_.answered(read, payload.view());
    done(status, payload.view());
    channels_.erase(read.id);
  };
  const auto close = [this, id = read.id](const std::string&) { channels_.erase(id); };
  channels_.try_emplace(read.id, node_.connect(holder), protocol::Channel::Handlers{receive, close})
      .first->second.send(read);
}

}  // namespace quorra::simulated
