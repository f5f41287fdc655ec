#include "rank/shard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>

namespace quorra::rank {
namespace {

// Bounds the time to replay a log whose codes compress well.
constexpr uint32_t kMostRunsInLog = 1024;
// First checkpoints fall due at this many different times, and so later ones never come in a wave.
constexpr uint32_t kStaggers = 16;
constexpr uint64_t kLogFilesPerState = 4;
// How far a log may grow, in states, between a checkpoint falling due and commits waiting for it.
constexpr double kMostLogExcess = 0.5;
constexpr Duration kLoadWorthLogging = 500ms;

}  // namespace

// A record in the making.
struct Shard::Codes {
  Codes(size_t slabs, size_t groups) : table(slabs), pieces(groups) {}

  std::vector<Section> table;
  std::vector<std::vector<Buffer>> pieces;  // by group
  std::atomic<uint64_t> bytes = 0;          // of all the codes, kept or not
};

bool Shard::is_appended(const StatePtr& state) const {
  return state && context_.appended().appended(state->epoch, state->proposal);
}

void Shard::reconcile() {
  stored_ = store_->stored(context_.appended());
  if (is_appended(prepared_)) previous_ = std::exchange(current_, std::move(prepared_));
  if (!is_appended(previous_)) previous_.reset();
  if (!is_appended(current_)) current_ = std::move(previous_);  // a new leader replaced its epoch
  if (fresh_record_.proposal != 0 && !context_.proposal()) fresh_record_ = {};

  const wire::Copy* order = context_.copy_order(id_);
  if (!context_.is_primary(id_) && !(order && order->load)) {
    previous_ = current_ = prepared_ = nullptr;
    reserves_.clear();
    if (loading_) loading_->unwanted = true;
  } else if (!computing_ && (!current_ || current_->epoch < stored_)) {
    load(context_.is_primary(id_) || order->urgent);
  }
}

void Shard::load(bool urgent) {
  const protocol::LedgerState& ledger = context_.appended();
  std::optional<Recipe> recipe = store_->recipe(ledger, stored_);
  if (!recipe) return;
  StatePtr base;
  if (current_ && current_->epoch + recipe->records.size() >= stored_) {
    base = current_;
    recipe->checkpoint.reset();
    std::erase_if(recipe->records,
                  [&](const SegmentPtr& record) { return record->label().epoch <= base->epoch; });
  }
  previous_ = prepared_ = nullptr;
  computing_ = true;
  loading_ = std::make_shared<Loading>();
  const ShardArithmetic& arithmetic = context_.arithmetic;
  const StatePtr state = arithmetic.allocate(id_, stored_, ledger.at(stored_));
  const std::vector<SlabGroup> groups = arithmetic.groups(id_);
  reserves_.resize(stored_ == 0 ? 2 : 0);
  for (StatePtr& reserve : reserves_) reserve = arithmetic.allocate(id_, 0, {.runs = 1});
  const auto rebuild = [&arithmetic, id = id_, base, recipe = *recipe, state, groups,
                        reserves = reserves_, loading = loading_](size_t part) {
    if (loading->unwanted) return;
    const SlabRebuilder rebuilder(arithmetic, id, base, recipe);
    for (SlabIndex index = groups[part].first; index < groups[part].end; ++index) {
      const Buffer slab = rebuilder.rebuild(index);
      QUORRA_CHECK(slab.size() == state->slabs[index].size());
      std::copy_n(slab.data(), slab.size(), state->slabs[index].data());
      for (const StatePtr& reserve : reserves) {
        std::fill_n(reserve->slabs[index].data(), reserve->slabs[index].size(), std::byte{});
      }
      ++loading->slabs_rebuilt;
    }
  };
  context_.run_parts(
      urgent ? Lane::kCompute : Lane::kBackground, groups.size(), rebuild,
      lifetime_.guard(
          [this, state, began = context_.loop.now(), epochs = recipe->records.size()](bool sound) {
            computing_ = false;
            if (std::exchange(loading_, nullptr)->unwanted) return;
            if (sound) {
              current_ = state;
              if (const Duration taken = context_.loop.now() - began; taken > kLoadWorthLogging) {
                spdlog::info("loaded shard {} in {:.1f} s, replaying {} epochs", id_,
                             seconds(taken), epochs);
              }
            } else {
              spdlog::warn("shard {} is damaged here, and will be repaired", id_);
            }
          }));
}

bool Shard::can_prepare(const protocol::Commit& proposal) const {
  return !computing_ && current_ && current_->epoch + 1 == proposal.epoch &&
         !(prepared_ && prepared_->proposal == proposal.proposal) && !overflowed(proposal) &&
         !(log_overgrown() && checkpoint_due());
}

void Shard::prepare(const protocol::Commit& proposal, std::vector<RunValues> runs,
                    uint64_t most_record_bytes) {
  QUORRA_CHECK(is_appended(current_));
  previous_ = prepared_ = nullptr;
  if (!reserves_.empty()) reserves_.pop_back();
  fresh_record_ = {};
  computing_ = true;
  const ShardArithmetic& arithmetic = context_.arithmetic;
  const study::Layout& layout = arithmetic.layout();
  const auto count = static_cast<uint32_t>(runs.size());
  const uint64_t room = count > 1 ? most_record_bytes : UINT64_MAX;
  const StatePtr after =
      arithmetic.allocate(id_, proposal.epoch, {proposal.proposal, current_->runs + count});
  const std::vector<SlabGroup> groups = arithmetic.groups(id_);
  const auto codes = std::make_shared<Codes>(layout.slabs(), groups.size());

  auto fold = [&arithmetic, id = id_, before = current_, after, runs = std::move(runs), groups,
               codes, room](size_t part) {
    auto pieces = arithmetic.fold(id, groups[part], *before, runs, *after, codes->table);
    for (const Buffer& piece : pieces) codes->bytes += piece.size();
    if (codes->bytes <= room) codes->pieces[part] = std::move(pieces);
  };
  const auto finish = [this, &layout, after, codes, count, room](bool sound) {
    QUORRA_CHECK(sound);
    computing_ = false;
    context_.stats.values_folded += count * layout.cells_in({id_, id_ + 1}) * layout.slabs();
    record_bytes_per_run_ = codes->bytes / count + 1;
    if (codes->bytes <= room) return log(after, codes);
    overflowed_ = after->proposal;
  };
  context_.run_parts(Lane::kCompute, groups.size(), std::move(fold), lifetime_.guard(finish));
}

void Shard::log(const StatePtr& after, const std::shared_ptr<Codes>& codes) {
  prepared_ = after;
  const uint64_t study_id = context_.config.study_id;
  const SegmentLabel label{SegmentKind::kRecord, id_, after->epoch, after->proposal, after->runs};
  std::vector<Buffer> pieces{segment_preface(study_id, label, codes->table)};
  for (const auto& group : codes->pieces) pieces.insert(pieces.end(), group.begin(), group.end());
  fresh_record_ = {after->proposal, pieces};
  const SegmentHeader header = parse_header(study_id, pieces[0].view());
  context_.run(
      Lane::kCommitDisk,
      [store = store_, header, pieces, limit = log_file_limit()] {
        store->append({&header, 1}, pieces, limit);
      },
      nullptr);
}

void Shard::append(Buffer records, RankContext::Done done) {
  const auto verify_and_append = [store = store_, &volume = context_.volume, id = id_, records,
                                  limit = log_file_limit()] {
    std::vector<SegmentHeader> headers;
    for (ByteView rest = records.view(); !rest.empty();) {
      const SegmentHeader header = verify_segment(volume.study_id, rest);
      if (header.label.kind != SegmentKind::kRecord || header.label.shard != id ||
          header.sections != volume.slabs) {
        throw CorruptData("not a record of this shard");
      }
      headers.push_back(header);
      rest = rest.subspan(header.total_bytes());
    }
    store->append(headers, {&records, 1}, limit);
  };
  context_.run(Lane::kCommitDisk, verify_and_append, std::move(done));
}

uint64_t Shard::log_file_limit() const {
  return context_.arithmetic.state_bytes(id_, 1) / kLogFilesPerState;
}

StatePtr Shard::published_state() const {
  for (const StatePtr& state : {current_, previous_}) {
    if (state && context_.ledger.published().appended(state->epoch, state->proposal)) return state;
  }
  return nullptr;
}

// A log with no checkpoint before it may be as big as both would be.
double Shard::log_excess() const {
  const Epoch last = checkpoint_epoch();
  const double allowed = context_.config.checkpoint_log_ratio * stagger() + (last == 0);
  const uint32_t runs = context_.appended().at(context_.appended().epoch()).runs;
  const uint64_t state_bytes = context_.arithmetic.state_bytes(id_, std::max(runs, 1u));
  return double(store_->log_bytes_after(last)) / double(state_bytes) - allowed;
}

bool Shard::log_overgrown() const { return log_excess() >= kMostLogExcess; }

double Shard::stagger() const {
  return checkpoint_epoch() == 0 ? double(id_ % kStaggers + 1) / kStaggers : 1;
}

bool Shard::checkpoint_due() const {
  const StatePtr state = published_state();
  const Epoch last = checkpoint_epoch();
  if (!state || state->epoch <= last) return false;
  if (stored_ < state->epoch) return true;  // the files are damaged, but memory is not
  return log_excess() >= 0 ||
         state->runs - context_.appended().at(last).runs >= kMostRunsInLog * (0.5 + stagger() / 2);
}

void Shard::write_checkpoint(Task done) {
  const auto write = [store = store_, state = published_state(), id = id_,
                      study_id = context_.config.study_id] {
    std::vector<Section> table;
    for (const Buffer& slab : state->slabs) table.push_back(Section::of(slab.view()));
    const Buffer preface = segment_preface(
        study_id, {SegmentKind::kCheckpoint, id, state->epoch, state->proposal, state->runs},
        table);
    const ShardStore::Draft draft = store->begin_checkpoint();
    store->extend(draft, {&preface, 1});
    store->extend(draft, state->slabs);
    store->adopt(draft);
  };
  context_.run(Lane::kBackground, write, [&stats = context_.stats, done](bool) {
    ++stats.checkpoints;
    done();
  });
}

void Shard::truncate() {
  const std::vector<std::string> names =
      store_->truncate(context_.ledger.published(), context_.directive.pins);
  if (names.empty()) return;
  ++deletions_;
  context_.run(
      Lane::kBackground,
      [&disk = context_.volume.disk, names] {
        for (const std::string& name : names) disk.remove(name);
      },
      lifetime_.guard([this](bool) { --deletions_; }));
}

wire::Holding Shard::holding() const {
  return {.shard = id_,
          .stored = stored_,
          .loaded = current_ ? std::optional(current_->epoch) : std::nullopt,
          .rebuilt = loading_ ? loading_->slabs_rebuilt.load() : 0};
}

Epoch Shard::checkpoint_epoch() const {
  const SegmentPtr newest = store_->checkpoint(context_.appended(), context_.appended().epoch());
  return newest ? newest->label().epoch : 0;
}

StatePtr Shard::in_memory(Epoch epoch, ProposalId proposal) const {
  for (const StatePtr& state : {current_, previous_, prepared_}) {
    if (state && state->epoch == epoch && state->proposal == proposal) return state;
  }
  return nullptr;
}

}  // namespace quorra::rank
