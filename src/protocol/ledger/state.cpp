#include "protocol/ledger/state.h"

#include <fmt/core.h>

#include <algorithm>

#include "study/directory/definition.h"
#include "study/step_times.h"

namespace quorra::protocol {
namespace {

constexpr char kCancelled[] = "it was cancelled";
using ShardLists = std::map<RankName, std::vector<ShardId>>;  // ascending, and never empty

std::span<const ShardId> listed(const ShardLists& lists, const RankName& rank) {
  const auto found = lists.find(rank);
  return found == lists.end() ? std::span<const ShardId>() : found->second;
}

void list(ShardLists& lists, const RankName& rank, ShardId shard) {
  std::vector<ShardId>& shards = lists[rank];
  shards.insert(std::ranges::lower_bound(shards, shard), shard);
}

void unlist(ShardLists& lists, const RankName& rank, ShardId shard) {
  std::erase(lists.at(rank), shard);
  if (lists.at(rank).empty()) lists.erase(rank);
}

// None if the bytes are no definition, as before the first.
study::SourceTimes times_in(const std::vector<Piece>& pieces) try {
  return study::definition_in(joined(pieces)).times;
} catch (const CorruptData&) {
  return {};
}

}  // namespace

bool is_cancelled(const Attempt& attempt) { return attempt.final && attempt.reason == kCancelled; }

Attempt RunAttempts::operator[](size_t index) const {
  return ledger_.attempt(run_, index + 1).value();
}

std::vector<Attempt> RunAttempts::all() const {
  std::vector<Attempt> attempts;
  while (attempts.size() < size()) attempts.push_back((*this)[attempts.size()]);
  return attempts;
}

LedgerState::LedgerState(uint32_t shards)
    : placement_(shards), homes_(shards), has_spanned_hosts_(shards) {
  epochs_.push_back({});
}

void LedgerState::derive_the_rest() {
  QUORRA_CHECK(running_.empty() && manifest_.empty());
  ended_.index_all();
  refused_.index_all();
  for (const auto& [run, attempt] : open_) {
    running_.insert(run);
    if (attempt.token != 0) live_[attempt.token] = run;
  }
  manifest_.reserve(at(epoch()).runs);
  for (Epoch each = 1; each <= epoch(); ++each) {
    const EpochRecord record = at(each);
    while (manifest_.size() < record.runs)
      manifest_.push_back(ended_.run_at(record.ended - (record.runs - manifest_.size())));
  }
}

void LedgerState::apply(const Entry& entry) {
  ++index_;
  for (const Operation& operation : entry.operations) {
    std::visit([this](const auto& chosen) { apply(chosen); }, operation);
  }
  if (placement_version_ == index_) infer_replicas();
  found_.clear();
}

RunState LedgerState::state_of(RunId run) const {
  if (running_.contains(run)) return RunState::kRunning;
  uint32_t failed_attempts = 0;
  bool has_failed = false;
  for (uint32_t number = 1; const auto place = ended_.find(run, number); ++number) {
    if (ended_.is_committed(*place)) return RunState::kCommitted;
    const Attempt fenced = ended_[*place];
    failed_attempts += fenced.counts;
    has_failed = fenced.final || failed_attempts >= settings_.max_attempts;
  }
  return has_failed ? RunState::kFailed : RunState::kWaiting;
}

RunAttempts LedgerState::attempts_at(RunId run) const {
  if (const auto open = open_.find(run); open != open_.end())
    return {*this, run, open->second.number};
  uint32_t count = 0;
  while (ended_.find(run, count + 1)) ++count;
  return {*this, run, count};
}

std::optional<Attempt> LedgerState::attempt(RunId run, uint32_t number) const {
  if (const auto open = open_.find(run); open != open_.end() && open->second.number == number)
    return open->second;
  const auto place = ended_.find(run, number);
  return place ? std::optional(ended(*place)) : std::nullopt;
}

Attempt LedgerState::ended(size_t place) const {
  Attempt attempt = ended_[place];
  if (attempt.state != Attempt::State::kCommitted) return attempt;
  Epoch before = 0;
  for (Epoch leap = std::bit_floor(epoch()); leap > 0; leap /= 2) {
    if (before + leap <= epoch() && at(before + leap).ended <= place) before += leap;
  }
  attempt.epoch = before + 1;
  return attempt;
}

const Attempt* LedgerState::find(Token token) const {
  if (const auto live = live_.find(token); live != live_.end()) return &open_.at(live->second);
  if (const auto found = found_.find(token); found != found_.end()) return &found->second;
  if (const auto place = ended_.find(token)) return &(found_[token] = ended(*place));
  if (const auto place = refused_.find(token)) return &(found_[token] = refused_[*place]);
  return nullptr;
}

AttemptTimer LedgerState::timer_of(Token token) const {
  const auto found = timers_.find(token);
  return found == timers_.end() ? AttemptTimer{token} : found->second;
}

bool LedgerState::holds(const RankName& rank, ShardId shard) const {
  return std::ranges::find(placement_[shard], rank) != placement_[shard].end();
}

std::span<const ShardId> LedgerState::primary_shards(const RankName& rank) const {
  return listed(primaries_, rank);
}

std::span<const ShardId> LedgerState::held_shards(const RankName& rank) const {
  return listed(held_, rank);
}

bool LedgerState::retired(const RankName& rank) const {
  const auto found = members_.find(rank);
  return found != members_.end() && found->second.draining && !loads_.contains(rank) &&
         !voters_.contains(rank);
}

uint32_t LedgerState::replicas() const {
  const auto& [count, may_keep_one_copy] = replicas_asked_;
  if (count == 0) return replicas_of_voters_;
  const auto is_at_work = [this](const auto& member) { return !retired(member.first); };
  return may_keep_one_copy && std::ranges::count_if(members_, is_at_work) <= 1 ? 1 : count;
}

// 0.4.0 recorded no figure. It promised none that the holders had not reached.
void LedgerState::infer_replicas() {
  if (replicas_asked_.count > 0 || loads_.empty()) return;
  size_t fewest = members_.size();
  for (const std::vector<RankName>& holders : placement_) {
    if (!holders.empty()) fewest = std::min(fewest, holders.size());
  }
  replicas_of_voters_ = static_cast<uint32_t>(fewest);
}

void LedgerState::apply(const AskForReplicas& ask) {
  if (replicas_asked_.count > 0) return;
  replicas_asked_ = ask.replicas.count < replicas() ? Replicas{replicas()} : ask.replicas;
}

bool LedgerState::spans_hosts(std::span<const RankName> ranks) const {
  return std::ranges::any_of(ranks, [&](const RankName& rank) {
    return members_.at(rank).card.host != members_.at(ranks.front()).card.host;
  });
}

void LedgerState::apply(const Register& registration) {
  Member& member = members_[registration.card.name];
  if (member.card.address != registration.card.address) placement_version_ = index_;
  if (member.registered_at != 0 && !member.card.shares_a_directory_with(registration.card))
    member.moved_at = index_;
  member.card = registration.card;
  member.incarnation = registration.incarnation;
  member.registered_at = index_;
  member.silent_ms = 0;
  member.copying = {registration.card.name};
}

// A rank that has yet to register is thus draining from the moment that it does.
void LedgerState::apply(const Drain& drain) {
  if (!drain.draining && !members_.contains(drain.rank)) return;
  Member& member = members_[drain.rank];
  member.card.name = drain.rank;
  member.draining = drain.draining;
}

void LedgerState::apply(const Place& place) {
  const std::set<RankName> distinct(place.holders.begin(), place.holders.end());
  const auto is_member = [this](const RankName& rank) { return members_.contains(rank); };
  if (place.shard >= placement_.size() || distinct.empty() ||
      distinct.size() != place.holders.size() || !std::ranges::all_of(distinct, is_member)) {
    return;
  }
  for (const RankName& rank : placement_[place.shard]) {
    if (--loads_[rank] == 0) loads_.erase(rank);
    unlist(held_, rank, place.shard);
  }
  if (!placement_[place.shard].empty()) {
    unlist(primaries_, placement_[place.shard].front(), place.shard);
  }
  if (homes_[place.shard].empty()) {  // the study is being founded
    homes_[place.shard] = place.holders.front();
    voters_.insert(distinct.begin(), distinct.end());
    replicas_of_voters_ = replicas();
    voters_span_hosts_ = voters_span_hosts_ || spans_hosts(place.holders);
  }
  if (voters_span_hosts_ && spans_hosts(place.holders)) has_spanned_hosts_[place.shard] = true;
  placement_[place.shard] = place.holders;
  for (const RankName& rank : place.holders) {
    ++loads_[rank];
    list(held_, rank, place.shard);
  }
  list(primaries_, place.holders.front(), place.shard);
  placement_version_ = index_;
}

bool LedgerState::may_have(uint32_t run_count) const {
  const uint32_t rows = revision_.number > 0 ? revision_.terms.rows : rows_.count;
  return run_count >= settings_.run_count && (rows == 0 || run_count <= rows);
}

void LedgerState::apply(const FixRows& fix) {
  if (fix.before == rows_ && fix.after.count > rows_.count &&
      fix.after.count >= settings_.run_count) {
    rows_ = fix.after;
  }
}

void LedgerState::apply(const Draft& draft) {
  if (draft.index == 0) draft_.clear();
  if (draft.index == draft_.size()) draft_.push_back(draft.piece);
}

void LedgerState::apply(const Define& define) {
  const std::vector<Piece> draft = std::exchange(draft_, {});
  Settings settings = define.terms.settings;
  settings.run_count = std::max(settings.run_count, settings_.run_count);
  if (define.edits != revision_.number || define.runs < settings_.run_count ||
      define.kept > revision_.pieces.size() || define.drafted > draft.size() ||
      (define.terms.rows != 0 && define.terms.rows < settings.run_count)) {
    return;
  }
  std::vector<Piece> pieces(revision_.pieces.begin(), revision_.pieces.begin() + define.kept);
  pieces.insert(pieces.end(), draft.begin(), draft.begin() + define.drafted);
  if (digest_of(pieces) != define.digest) return;
  // Its sender cannot have known of a run that has been sealed since.
  for (const auto& [name, shared] : meshes_) {
    if (define.edits > 0 && study::names_times_read(name) &&
        shared.live.size() + shared.committed > 0 &&
        study::are_other_times(times_in(pieces), name, shared.mesh) &&
        !study::are_other_times(times_in(revision_.pieces), name, shared.mesh))
      return;
  }
  revision_ = {define.edits + 1, index_, define.digest, define.terms, std::move(pieces)};
  if (const Replicas& asked = define.terms.replicas; asked.count > 0 && asked != replicas_asked_)
    std::tie(replicas_asked_, replicas_changed_at_) = std::pair(asked, index_);
  apply(settings);
  QUORRA_CHECK(settings_.run_count == settings.run_count);
}

void LedgerState::apply(const Settings& settings) {
  if (!may_have(settings.run_count)) return;
  const Settings before = std::exchange(settings_of_study_file_, settings);
  const auto if_changed = [&](auto member) {
    return settings.*member != before.*member ? std::optional(settings.*member) : std::nullopt;
  };
  apply(Amend{settings.run_count, if_changed(&Settings::concurrency),
              if_changed(&Settings::max_attempts), if_changed(&Settings::paused)});
}

void LedgerState::apply(const Amend& amend) {
  if (!may_have(amend.run_count.value_or(settings_.run_count))) return;
  settings_ = {amend.run_count.value_or(settings_.run_count),
               amend.concurrency.value_or(settings_.concurrency),
               amend.max_attempts.value_or(settings_.max_attempts),
               amend.paused.value_or(settings_.paused)};
}

void LedgerState::apply(const Claim& claim) {
  if (settings_.paused || claim.run >= settings_.run_count ||
      state_of(claim.run) != RunState::kWaiting ||
      claim.attempt != attempts_at(claim.run).size() + 1) {
    return;
  }
  begin_attempt(claim.run).owner = claim.owner;
}

std::string LedgerState::why_refused(const Admit& admit) const {
  if (admit.run >= settings_.run_count) {
    return fmt::format("the study has only {} runs, with ids from 0. Raise runs.count to add more",
                       settings_.run_count);
  }
  const std::optional<Attempt> last = attempt(admit.run, attempts_at(admit.run).size());
  if (last && last->state == Attempt::State::kCommitted) {
    return fmt::format("it is already in the manifest, since epoch {}. It need not be run again",
                       last->epoch);
  }
  if (last && last->state == Attempt::State::kLive) {
    return fmt::format("attempt {} at it is still running. Give each solver its own run id",
                       last->number);
  }
  // A run that merely failed may be tried again by hand, as with a mended solver.
  if (last && is_cancelled(*last))
    return fmt::format("{}. `quorra retry {}` takes that back", kCancelled, admit.run);
  if (admit.claim != 0 && !(last && last->open() && last->number == admit.claim)) {
    return fmt::format("attempt {} had been given up before it attached. The launcher will retry",
                       admit.claim);
  }
  return {};
}

void LedgerState::apply(const Admit& admit) {
  if (admit.token == 0 || find(admit.token)) return;
  if (std::string reason = why_refused(admit); !reason.empty()) {
    return refused_.push_back({.run = admit.run,
                               .token = admit.token,
                               .state = Attempt::State::kFenced,
                               .reason = std::move(reason)});
  }
  Attempt& attempt = running_.contains(admit.run) ? open_.at(admit.run) : begin_attempt(admit.run);
  attempt.token = admit.token;
  attempt.unbuffered = admit.unbuffered;
  attempt.state = Attempt::State::kLive;
  live_[admit.token] = admit.run;
  if (admit.mesh) hold_to_one_mesh(attempt, {"", *admit.mesh});
}

void LedgerState::apply(const ComparePlaces& compare) {
  for (const PlaceMesh& given : compare.places) {
    if (live_.contains(compare.token)) hold_to_one_mesh(*find(compare.token), given);
  }
}

uint32_t LedgerState::runs_without_centres() const {
  const auto own = meshes_.find("");
  return manifest_.size() - (own == meshes_.end() ? 0 : own->second.committed);
}

std::map<std::string, study::MeshFingerprint> LedgerState::fingerprints_of_counted_runs() const {
  std::map<std::string, study::MeshFingerprint> fingerprints;
  for (const auto& [place, shared] : meshes_) {
    if (shared.committed > 0) fingerprints[place] = shared.mesh;
  }
  return fingerprints;
}

// An attempt that is fenced leaves no trace, so its mesh binds nobody afterwards.
void LedgerState::hold_to_one_mesh(const Attempt& attempt, const PlaceMesh& given) {
  auto& [live, committed, lowest_committed, mesh] = meshes_[given.place];
  if (live.empty() && committed == 0) {
    if (study::names_times_read(given.place) &&
        study::are_other_times(times_in(revision_.pieces), given.place, given.mesh)) {
      return apply(
          Fence{.run = attempt.run,
                .attempt = attempt.number,
                .reason = "it went by times that the study does not have now. Run it again",
                .counts = false,
                .doubtful = true});
    }
    mesh = given.mesh;
  }
  const std::optional<double> distance = study::mesh_mismatch(given.mesh, mesh);
  if (!distance) return void(live.insert(attempt.run));
  const RunId other = live.empty() ? lowest_committed : std::min(lowest_committed, *live.begin());
  if (given.place.starts_with(study::kTimesOf)) {
    return apply(Fence{
        attempt.run, attempt.number,
        fmt::format("it sent \"{}\" at other times than run {} did, by about {:.2g}, so the maps "
                    "would mix different times. Undo any edit of the study's times or of the "
                    "solver's, or start again in a new directory",
                    given.place.substr(study::kTimesOf.size()), other, *distance)});
  }
  if (given.place.starts_with(study::kOrderOf)) {
    return apply(Fence{
        attempt.run, attempt.number,
        fmt::format("its {} is not that of run {}, so the maps would mix different places or "
                    "times. If the study's mesh was edited, put it back. If not, write every run's "
                    "array in the same order, and at the same times",
                    given.place, other)});
  }
  const std::string what = given.place.empty() ? "mesh" : fmt::format("place \"{}\"", given.place);
  apply(Fence{attempt.run, attempt.number,
              fmt::format("its {} is not that of run {}: cells with the same ids lie about {:.2g} "
                          "apart, so the maps would mix different places. Give every run the same "
                          "mesh, numbered in the same way. If that run's was the wrong one, and it "
                          "has been counted, start again in a new directory",
                          what, other, *distance)});
}

void LedgerState::apply(const Fence& fence) {
  if (!running_.contains(fence.run)) return;
  Attempt& attempt = open_.at(fence.run);
  if (attempt.number != fence.attempt) return;
  const auto is_alike = [&](const Attempt& earlier) {
    return earlier.counts && earlier.reason == fence.reason;
  };
  attempt.final = fence.bad_input && std::ranges::any_of(attempts_at(fence.run).all(), is_alike);
  attempt.reason = fence.reason;
  attempt.counts = true;
  if (!fence.counts) excuse(attempt, fence.doubtful);
  end(fence.run, Attempt::State::kFenced);
}

// A run that is not running gets an attempt that never starts, by which launchers hear of its end.
void LedgerState::apply(const Cancel& cancel) {
  if (cancel.run >= settings_.run_count || state_of(cancel.run) == RunState::kCommitted) return;
  const RunAttempts earlier = attempts_at(cancel.run);
  if (!earlier.empty() && is_cancelled(earlier.back())) return;
  Attempt& attempt =
      running_.contains(cancel.run) ? open_.at(cancel.run) : begin_attempt(cancel.run);
  attempt.reason = kCancelled;
  attempt.counts = attempt.final = true;
  end(cancel.run, Attempt::State::kFenced);
}

void LedgerState::apply(const Commit& commit) {
  const auto is_live = [this](Token token) { return live_.contains(token); };
  const std::set<Token> distinct(commit.tokens.begin(), commit.tokens.end());
  if (commit.epoch != epoch() + 1 || distinct.empty() || distinct.size() != commit.tokens.size() ||
      !std::ranges::all_of(distinct, is_live)) {
    return;
  }
  for (Token token : commit.tokens) {
    manifest_.push_back(live_.at(token));
    end(manifest_.back(), Attempt::State::kCommitted);
  }
  for (const uint32_t field : commit.rounded_fields) first_rounded_.emplace(field, commit.epoch);
  const auto runs = static_cast<uint32_t>(manifest_.size());
  epochs_.push_back({commit.proposal, index_, ended_.size(), runs, runs_tried_ - runs});
}

Commit LedgerState::commit_of(Epoch epoch) const {
  Commit commit{epoch, at(epoch).proposal};
  for (const RunId run : runs_between(epoch - 1, epoch))
    commit.tokens.push_back(counted_token(run));
  return commit;
}

std::set<uint32_t> LedgerState::rounded_fields(Epoch epoch) const {
  std::set<uint32_t> fields;
  for (const auto& [field, first] : first_rounded_) {
    if (first <= epoch) fields.insert(field);
  }
  return fields;
}

void LedgerState::apply(const ResetFailures& reset) {
  for (uint32_t number = 1; const auto place = ended_.find(reset.run, number); ++number) {
    Attempt attempt = ended_[*place];
    if (reset.attempt == 0) attempt.counts = attempt.final = attempt.doubtful = false;
    if (reset.attempt == attempt.number && attempt.counts && !attempt.final && !attempt.doubtful)
      excuse(attempt, reset.doubtful);
    ended_.replace(*place, attempt);
  }
}

void LedgerState::excuse(Attempt& attempt, bool doubtful) const {
  const auto earlier = std::ranges::count_if(attempts_at(attempt.run).all(), &Attempt::doubtful);
  attempt.doubtful = doubtful;
  attempt.counts = doubtful && earlier >= kMostDoubtfulExcuses;
  if (!attempt.counts) return;
  attempt.reason += fmt::format(
      "\n  The run had lost {} attempts in such ways already, so it is taken to be the cause.",
      earlier);
}

void LedgerState::apply(const Constitute& constitute) {
  const auto is_member = [this](const RankName& rank) { return members_.contains(rank); };
  const auto& [voters, replicas] = constitute;
  if (loads_.empty() || voters.empty() || !std::ranges::all_of(voters, is_member)) return;
  voters_ = {voters.begin(), voters.end()};
  replicas_of_voters_ = std::max(replicas, 1U);
  voters_span_hosts_ = spans_hosts(voters);
  for (ShardId shard = 0; shard < shards(); ++shard) {
    has_spanned_hosts_[shard] =
        voters_span_hosts_ && (has_spanned_hosts(shard) || spans_hosts(holders(shard)));
  }
  placement_version_ = index_;
}

void LedgerState::apply(const AttemptTimer& timer) {
  if (live_.contains(timer.token)) timers_[timer.token] = timer;
}

void LedgerState::apply(const CopyTimer& timer) {
  if (members_.contains(timer.rank)) members_[timer.rank].copying = timer;
}

void LedgerState::apply(const SilenceTimer& timer) {
  if (members_.contains(timer.rank)) members_[timer.rank].silent_ms = timer.silent_ms;
}

Attempt& LedgerState::begin_attempt(RunId run) {
  const auto number = static_cast<uint32_t>(attempts_at(run).size() + 1);
  runs_tried_ += number == 1;
  running_.insert(run);
  return open_[run] = {.run = run, .number = number};
}

void LedgerState::end(RunId run, Attempt::State state) {
  Attempt attempt = std::move(open_.extract(run).mapped());
  attempt.state = state;
  running_.erase(run);
  live_.erase(attempt.token);
  timers_.erase(attempt.token);
  for (auto& [place, shared] : meshes_) {
    if (shared.live.erase(run) == 0 || state != Attempt::State::kCommitted) continue;
    ++shared.committed;
    shared.lowest_committed = std::min(shared.lowest_committed, run);
  }
  ended_.push_back(attempt);
}

}  // namespace quorra::protocol
