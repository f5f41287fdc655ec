// A rank starts on any files, and whatever it then answers is right. It also starts on any ledger.
#include <spdlog/spdlog.h>

#include "harness.h"
#include "rank/store/ledger_file.h"
#include "sim/simulated_study.h"

namespace quorra {
namespace {

using simulated::SimulatedDisk;
using simulated::SimulatedStudy;

struct Input {
  std::vector<Bytes> files;                        // in place of the real ones, in order
  std::optional<rank::LedgerFile::Update> update;  // is appended with a good checksum
  QUORRA_FIELDS(files, update)
};

constexpr simulated::Shape kShape{.ranks = 1,
                                  .replicas = 1,
                                  .coordinators = 1,
                                  .shards = 1,
                                  .steps = 1,
                                  .estimator = estimator::EstimatorKind::kCompact,
                                  .checkpoint_log_ratio = 0.01};

// Leaves a checkpoint, and a log after it.
simulated::View fill(SimulatedStudy& study) {
  spdlog::set_level(spdlog::level::off);
  study.complete_runs(0, 4);
  study.world.run_for(300ms);
  study.complete_runs(4, 6);
  return study.try_view(1s).value();
}

}  // namespace

void fuzz(ByteView bytes) {
  const auto input = decode<Input>(bytes);
  SimulatedStudy study(kShape);
  const simulated::View view = fill(study);
  simulated::RankMachine& rank = study.ranks[0];
  SimulatedDisk::Image image = rank.disk().image();
  for (auto file = input.files.begin(); auto& [name, contents] : image) {
    if (file != input.files.end()) contents = *file++;
  }
  study.checker.harm(rank);
  rank.swap_disk(image);
  if (input.update) {
    protocol::Ledger ledger(kShape.shards);
    rank::LedgerFile(rank.disk(), simulated::kStudyId, rank.name(), ledger).write(*input.update);
  }
  rank.start();
  study.world.run_for(300ms);
  if (!input.update) study.try_read(view);
}

std::vector<Bytes> fuzz_seeds() {
  SimulatedStudy study(kShape);
  fill(study);
  Input whole;
  for (const auto& [name, contents] : study.ranks[0].disk().image())
    whole.files.push_back(contents);
  protocol::Ledger ledger(kShape.shards);
  rank::LedgerFile::read(whole.files.front(), simulated::kStudyId, study.ranks[0].name(), ledger);
  return {encode(whole),
          encode(Input{{{}}, rank::LedgerFile::Update{1, ledger.excerpt_after({})}})};
}

}  // namespace quorra
