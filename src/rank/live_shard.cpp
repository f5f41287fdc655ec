#include "rank/live_shard.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace quorra::rank {
namespace {

constexpr Duration kLoadWorthLogging = 500ms;

// A record in the making.
struct Codes {
  Codes(size_t slabs, size_t groups) : table(slabs), pieces(groups) {}

  std::vector<Section> table;
  std::vector<std::vector<Buffer>> pieces;  // by group
  std::atomic<uint64_t> bytes = 0;          // of all the codes, kept or not
};

std::optional<Label> label_of(const StatePtr& state) {
  return state ? std::optional(state->label) : std::nullopt;
}

}  // namespace

std::optional<Label> LiveShard::label() const { return label_of(last_); }

std::optional<Label> LiveShard::label_before_fold() const { return label_of(before_fold_); }

void LiveShard::load(Recipe recipe, Label target, bool urgent, RankContext::Done done) {
  QUORRA_CHECK(!busy_);
  StatePtr base;
  if (last_ && last_->label.epoch + recipe.records.size() >= target.epoch) {
    base = last_;
    recipe.checkpoint.reset();
    std::erase_if(recipe.records, [&](const SegmentPtr& record) {
      return record->label().epoch <= base->label.epoch;
    });
  }
  before_fold_ = nullptr;
  busy_ = true;
  loading_ = std::make_shared<Loading>();
  const ShardArithmetic& arithmetic = context_.arithmetic;
  const StatePtr state = arithmetic.allocate(id_, target);
  const std::vector<SlabGroup> groups = arithmetic.groups(id_);
  reserves_.resize(target.epoch == 0 ? 2 : 0);
  for (StatePtr& reserve : reserves_) reserve = arithmetic.allocate(id_, {.runs = 1});
  const auto rebuild = [&arithmetic, id = id_, base, recipe, state, groups, reserves = reserves_,
                        loading = loading_](size_t part) {
    if (loading->unwanted) return;
    const SlabRebuilder rebuilder(arithmetic, id, base, recipe);
    for (SlabIndex index = groups[part].first; index < groups[part].end; ++index) {
      const Buffer slab = rebuilder.rebuild(index);
      QUORRA_CHECK(slab.size() == state->slabs[index].size());
      std::copy_n(slab.data(), slab.size(), state->slabs[index].data());
      for (const StatePtr& reserve : reserves) {
        std::fill_n(reserve->slabs[index].data(), reserve->slabs[index].size(), std::byte{});
      }
      ++loading->slabs;
    }
  };
  const auto finish = [this, state, done = std::move(done), began = context_.loop.now(),
                       epochs = recipe.records.size()](bool sound) {
    busy_ = false;
    if (std::exchange(loading_, nullptr)->unwanted) return;
    if (sound) last_ = state;
    if (const Duration taken = context_.loop.now() - began; sound && taken > kLoadWorthLogging) {
      spdlog::info("loaded shard {} in {:.1f} s, replaying {} epochs", id_, seconds(taken), epochs);
    }
    done(sound);
  };
  context_.run_parts(urgent ? Lane::kLoad : Lane::kBackground, groups.size(), rebuild,
                     lifetime_.guard(finish));
}

void LiveShard::unload() {
  last_ = before_fold_ = nullptr;
  reserves_.clear();
  if (loading_) loading_->unwanted = true;
}

void LiveShard::fold(Label next, std::vector<RunValues> runs, uint64_t most_bytes,
                     std::function<void(Folded)> done) {
  QUORRA_CHECK(!busy_ && last_ && next.epoch == last_->label.epoch + 1);
  QUORRA_CHECK(next.runs == last_->label.runs + runs.size());
  before_fold_ = nullptr;
  if (!reserves_.empty()) reserves_.pop_back();
  busy_ = true;
  const ShardArithmetic& arithmetic = context_.arithmetic;
  const study::Layout& layout = arithmetic.layout();
  const uint64_t values = runs.size() * layout.cells_in({id_, id_ + 1}) * layout.slabs();
  const StatePtr after = arithmetic.allocate(id_, next);
  const std::vector<SlabGroup> groups = arithmetic.groups(id_);
  const auto codes = std::make_shared<Codes>(layout.slabs(), groups.size());

  auto fold = [&arithmetic, id = id_, before = last_, after, runs = std::move(runs), groups, codes,
               most_bytes](size_t part) {
    auto pieces = arithmetic.fold(id, groups[part], *before, runs, *after, codes->table);
    for (const Buffer& piece : pieces) codes->bytes += piece.size();
    if (codes->bytes <= most_bytes) codes->pieces[part] = std::move(pieces);
  };
  const auto finish = [this, next, after, codes, values, most_bytes,
                       done = std::move(done)](bool sound) {
    QUORRA_CHECK(sound);
    busy_ = false;
    context_.stats.values_folded += values;
    Folded folded{.code_bytes = codes->bytes};
    if (codes->bytes <= most_bytes) {
      before_fold_ = std::exchange(last_, after);
      folded.record = {segment_preface(
          context_.config.study_id,
          {SegmentKind::kRecord, id_, next.epoch, next.proposal, next.runs}, codes->table)};
      for (const auto& group : codes->pieces) {
        folded.record.insert(folded.record.end(), group.begin(), group.end());
      }
    }
    done(std::move(folded));
  };
  context_.run_parts(Lane::kCompute, groups.size(), std::move(fold), lifetime_.guard(finish));
}

void LiveShard::undo() {
  QUORRA_CHECK(!busy_ && before_fold_);
  last_ = std::exchange(before_fold_, nullptr);
}

// This fold puts nothing off, and looks at no run ahead.
void LiveShard::published(Label) {}
void LiveShard::foresee(const std::vector<RunValues>&) {}

StatePtr LiveShard::snapshot(Epoch epoch, ProposalId proposal) const {
  for (const StatePtr& state : {last_, before_fold_}) {
    if (state && state->label.epoch == epoch && state->label.proposal == proposal) return state;
  }
  return nullptr;
}

}  // namespace quorra::rank
