#include "sim/editor.h"

#include <fmt/core.h>

namespace quorra::simulated {

void Editor::edit() {
  World& world = study_.world;
  if (!settings_) return look();
  if (!held_back_.empty() && world.chance(0.7)) return submit(std::exchange(held_back_, {}));
  auto base = shown_.rbegin();
  if (shown_.size() > 1 && world.chance(0.25)) ++base;
  std::vector<protocol::Piece> pieces = base->second.pieces;
  pieces.resize(world.below(pieces.size() + 1));
  for (uint64_t more = world.between(1, 3); more > 0; --more)
    pieces.emplace_back(fmt::format("[{}.{}]", proposed_.size(), more));
  proposed_[protocol::Revision{.pieces = pieces}.bytes()] = base->first;
  std::vector<protocol::Operation> operations =
      protocol::redefine(base->second, settings_->run_count, pieces, {*settings_});
  // A real draft takes many entries, between any two of which its leader may fail.
  const auto cut = operations.begin() + ptrdiff_t(world.between(1, operations.size()));
  held_back_.assign(cut, operations.end());
  submit({operations.begin(), cut});
}

void Editor::submit(const std::vector<protocol::Operation>& operations) {
  study_.viewer.submit(operations, [this, floor = shown_.rbegin()->first](
                                       const protocol::LedgerState& ledger,
                                       coordinator::Coordinator&) { check(ledger, floor); });
}

void Editor::check(const protocol::LedgerState& ledger, uint32_t floor) {
  if (ledger.settings().run_count > 0) settings_ = ledger.settings_of_study_file();
  const protocol::Revision& revision = ledger.revision();
  const std::string bytes = revision.bytes();
  const auto require = [&](bool holds, const char* fault) {
    if (!holds)
      throw Violation("one definition", fmt::format("revision {} {}", revision.number, fault));
  };
  require(revision.number >= floor, "was shown after a later one");
  require(shown_.try_emplace(revision.number, revision).first->second.bytes() == bytes,
          "has changed");
  if (revision.number == 0) return;
  require(proposed_.contains(bytes), "is not what anyone proposed");
  require(proposed_.at(bytes) + 1 == revision.number, "replaced one that its editor had not seen");
}

}  // namespace quorra::simulated
