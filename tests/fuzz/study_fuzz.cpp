// One message of a live study is replaced. Whoever gets it, a rank, a coordinator or a solver, must
// not crash. Peers hold the study's secret and are trusted, so a lie may spoil the answers.
#include <spdlog/spdlog.h>

#include "harness.h"
#include "sim/simulated_study.h"

namespace quorra {
namespace {

// A founding, commits, a checkpoint, a takeover, the filling of an empty disk, and a read.
void play(const std::function<void(uint16_t number, Bytes& head)>& tamper) try {
  spdlog::set_level(spdlog::level::off);
  simulated::SimulatedStudy study(
      {.ranks = 2, .coordinators = 1, .shards = 2, .steps = 1, .checkpoint_log_ratio = 0.01});
  study.fabric.on_send = nullptr;
  study.fabric.tamper = [&, number = uint16_t{0}](Bytes& head) mutable { tamper(number++, head); };
  study.launch(0);
  study.launch(1, {.stop_after_steps = 0}).abandon();
  study.world.run_for(600ms);
  study.ranks[1].swap_disk({});
  study.coordinators[0].start();
  study.start_all();
  study.launch(2, {.unbuffered = true});
  study.world.run_for(1200ms);
  if (const auto view = study.try_view(1ms, 1s)) study.try_read(*view);
} catch (const simulated::Violation&) {
}

}  // namespace

void fuzz(ByteView input) {
  Decoder decoder(input);
  const auto chosen = decoder.next<uint16_t>();
  decode<wire::Message>(decoder.rest());  // messages_fuzz covers those that are malformed
  play([&](uint16_t number, Bytes& head) {
    if (number == chosen) head.assign(decoder.rest().begin(), decoder.rest().end());
  });
}

std::vector<Bytes> fuzz_seeds() {
  std::vector<Bytes> seeds;
  std::map<std::byte, uint32_t> seen;  // of each type
  play([&](uint16_t number, Bytes& head) {
    if (std::has_single_bit(++seen[head.front()])) seeds.push_back(joined({encode(number), head}));
  });
  return seeds;
}

}  // namespace quorra
