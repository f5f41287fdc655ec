#include <list>
#include <map>

#include "client/shuffle.h"
#include "platform/base/errors.h"
#include "platform/os/os_network.h"
#include "trial.h"

namespace quorra::direct_sending {
namespace {

class Receiver {
 public:
  Receiver(const Trial& trial, uint32_t server, Tally& tally, OsLoop& loop)
      : tally_(tally),
        loop_(loop),
        first_cell_(trial.first_cell(server)),
        cells_(trial.first_cell(server + 1) - first_cell_),
        slabs_left_(trial.runs * trial.layout.fields[0].steps) {}

  void accept(std::unique_ptr<Link> link) {
    ++tally_.connections;
    Flow& flow = flows_.emplace_back(Flow{std::move(link)});
    flow.link->start({[this, &flow](ByteView head, Buffer payload) {
                        flow.opening ? stage(flow, payload) : open(flow, head, payload);
                      },
                      [](const std::string&) {}});
  }

 private:
  struct Flow {
    std::unique_ptr<Link> link;
    std::optional<Opening> opening;
    Buffer offsets;
    uint32_t step = 0;
  };
  struct Staged {
    std::map<uint32_t, Buffer> pieces;  // by their first offsets
    size_t values = 0;
  };

  void open(Flow& flow, ByteView head, const Buffer& offsets) {
    flow.opening = decode<Opening>(head);
    flow.offsets = offsets;
    tally_.index_bytes += offsets.size();
  }

  // Consecutive values are kept where they arrived. Others must be put in their places.
  void stage(Flow& flow, const Buffer& payload) {
    ++tally_.frames;
    const std::pair key(flow.opening->run, flow.step++);
    Staged& slab = staged_[key];
    const size_t count = payload.size() / sizeof(float);
    if (flow.offsets.empty()) {
      slab.pieces[flow.opening->first_offset] = payload;
    } else {
      if (slab.pieces.empty()) slab.pieces[0] = Buffer::allocate(cells_ * sizeof(float));
      float* block = client::values_in<float>(slab.pieces[0]);
      const uint32_t* offsets = client::values_in<uint32_t>(flow.offsets);
      const float* values = client::values_in<float>(payload);
      for (size_t i = 0; i < count; ++i) block[offsets[i]] = values[i];
    }
    if ((slab.values += count) < cells_) return;
    check(slab);
    staged_.erase(key);
    if (--slabs_left_ == 0) loop_.stop();
  }

  // Only a sample, so that checking does not drown the figures.
  void check(const Staged& slab) const {
    for (const auto& [offset, piece] : slab.pieces) {
      for (size_t i = 0; i < piece.size() / sizeof(float); i += 997) {
        QUORRA_CHECK(client::values_in<float>(piece)[i] == value_at(first_cell_ + offset + i));
      }
    }
  }

  Tally& tally_;
  OsLoop& loop_;
  const uint64_t first_cell_;
  const uint64_t cells_;
  uint32_t slabs_left_;
  std::list<Flow> flows_;
  std::map<std::pair<uint32_t, uint32_t>, Staged> staged_;
};

}  // namespace

void receive(const Trial& trial, uint32_t server, Tally& tally,
             const std::function<void(const std::string& address)>& on_listening) {
  OsLoop loop;
  OsNetwork network(loop, trial.credentials, "127.0.0.1:0");
  Receiver receiver(trial, server, tally, loop);
  network.listen(std::bind_front(&Receiver::accept, &receiver));
  on_listening(network.address());
  const double began = thread_cpu_s();
  loop.run();
  tally.receive_cpu_s += thread_cpu_s() - began;
}

}  // namespace quorra::direct_sending
