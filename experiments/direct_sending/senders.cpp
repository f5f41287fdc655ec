#include <list>

#include "client/shuffle.h"
#include "platform/base/errors.h"
#include "platform/os/os_network.h"
#include "synthetic/portable_math.h"
#include "trial.h"

namespace quorra::direct_sending {
namespace {

// One solver rank's links, each of which carries one part of the rank's outgoing buffer.
class Outlets {
 public:
  explicit Outlets(const Trial& trial) : trial_(trial), network_(loop_, trial.credentials) {}

  void open(uint32_t server, Opening opening, Buffer offsets, size_t count) {
    Outlet& outlet =
        outlets_.emplace_back(Outlet{network_.connect(trial_.addresses[server]), count});
    outlet.link->start(
        {[](ByteView, Buffer) {}, [](const std::string&) {}, [this] { loop_.stop(); }});
    outlet.link->send(encode(opening), {offsets});
  }

  void send(const Buffer& values) {
    size_t offset = 0;
    for (Outlet& outlet : outlets_) {
      const size_t bytes = outlet.count * sizeof(float);
      outlet.link->send({}, {values.slice(std::exchange(offset, offset + bytes), bytes)});
    }
    flush();
  }

  void flush() {
    for (Outlet& outlet : outlets_) {
      while (outlet.link->queued_bytes() > 0) loop_.run();
    }
  }

 private:
  struct Outlet {
    std::unique_ptr<Link> link;
    size_t count;
  };

  const Trial& trial_;
  OsLoop loop_;
  OsNetwork network_;
  std::list<Outlet> outlets_;
};

// Each rank groups its own values by server, and sends every group itself.
class Direct {
 public:
  Direct(const Trial& trial, uint32_t run, const synthetic::Rank&, std::span<const uint64_t> ids,
         Outlets& outlets)
      : copy_plan_(ids.size()) {
    std::vector<std::pair<uint32_t, uint32_t>> order;  // cell, index
    for (uint32_t index = 0; index < ids.size(); ++index) order.emplace_back(ids[index], index);
    std::ranges::sort(order);
    const auto span = static_cast<uint32_t>(trial.scattered ? 1 : order.size());
    for (uint32_t to = 0; to < order.size(); to += span) copy_plan_.add(order[to].second, to, span);
    copy_plan_.finish();
    auto next = order.begin();
    for (uint32_t server = 0; server < trial.servers; ++server) {
      std::vector<uint32_t> offsets;
      for (; next != order.end() && next->first < trial.first_cell(server + 1); ++next) {
        offsets.push_back(next->first - trial.first_cell(server));
      }
      if (offsets.empty()) continue;
      const Buffer listed =
          trial.scattered ? Buffer::copy_of(std::as_bytes(std::span(offsets))) : Buffer();
      outlets.open(server, {run, offsets.front()}, listed, offsets.size());
    }
  }

  Buffer pack(std::span<const double> values) {
    const Buffer packed = Buffer::allocate(values.size() * sizeof(float));
    QUORRA_CHECK(copy_plan_.apply(values.data(), client::values_in<float>(packed)));
    return packed;
  }

 private:
  client::CopyPlan copy_plan_;
};

// The shuffle that ships.
class Shuffled {
 public:
  Shuffled(const Trial& trial, uint32_t run, const synthetic::Rank& rank,
           std::span<const uint64_t> ids, Outlets& outlets)
      : group_(&rank.group),
        blocks_(trial.layout, group_.size()),
        shuffle_(group_, trial.layout, 0, blocks_,
                 {reinterpret_cast<const int64_t*>(ids.data()), ids.size()}) {
    const study::ShardRange block = blocks_.of(group_.rank());
    cells_ = trial.layout.places[0].cells_in(block);
    for (uint32_t server = 0; server < trial.servers; ++server) {
      const uint64_t first =
          std::max(trial.layout.places[0].first_cell(block.first), trial.first_cell(server));
      const uint64_t end =
          std::min(trial.layout.places[0].first_cell(block.end), trial.first_cell(server + 1));
      const auto offset = static_cast<uint32_t>(first - trial.first_cell(server));
      if (first < end) outlets.open(server, {run, offset}, {}, end - first);
    }
  }

  Buffer pack(std::span<const double> values) {
    const Buffer block = Buffer::allocate(cells_ * sizeof(float));
    QUORRA_CHECK(!shuffle_.pack(values.data(), client::values_in<float>(block)));
    shuffle_.complete(client::values_in<float>(block));
    return block;
  }

 private:
  client::SolverGroup group_;
  client::Blocks blocks_;
  client::Shuffle shuffle_;
  size_t cells_;
};

template <class Design>
void send_with(const Trial& trial, uint32_t run, const synthetic::Rank& rank, Tally& tally) {
  using synthetic::Partition;
  const std::vector<uint64_t> ids = synthetic::cells_of(
      trial.scattered ? Partition::kScattered : Partition::kBlock, trial.layout.places[0].cells,
      synthetic::mix64(run), rank.group.rank, rank.group.size);
  std::vector<double> values(ids.size());
  std::ranges::transform(ids, values.begin(), value_at);

  const double began = thread_cpu_s();
  Outlets outlets(trial);
  Design design(trial, run, rank, ids, outlets);
  outlets.flush();
  const double attached = thread_cpu_s();
  for (uint32_t step = 0; step < trial.layout.fields[0].steps; ++step) {
    rank.barrier();  // Either design needs one agreement a step, to share errors.
    outlets.send(design.pack(values));
  }
  tally.attach_cpu_s += attached - began;
  tally.send_cpu_s += thread_cpu_s() - attached;
}

}  // namespace

void send(const Trial& trial, uint32_t run, const synthetic::Rank& rank, Tally& tally) {
  (trial.direct ? send_with<Direct> : send_with<Shuffled>)(trial, run, rank, tally);
}

}  // namespace quorra::direct_sending
