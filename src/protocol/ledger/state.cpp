#include "protocol/ledger/state.h"

#include <fmt/core.h>

#include <algorithm>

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

}  // namespace

bool is_cancelled(const Attempt& attempt) { return attempt.final && attempt.reason == kCancelled; }

void LedgerState::apply(const Entry& entry) {
  ++index_;
  for (const Operation& operation : entry.operations) {
    std::visit([this](const auto& chosen) { apply(chosen); }, operation);
  }
  if (placement_version_ == index_) infer_replicas();
}

RunState LedgerState::state_of(RunId run) const {
  const std::span<const Attempt> attempts = attempts_at(run);
  if (attempts.empty()) return RunState::kWaiting;
  if (attempts.back().open()) return RunState::kRunning;
  if (attempts.back().state == Attempt::State::kCommitted) return RunState::kCommitted;
  if (attempts.back().final) return RunState::kFailed;
  const auto failed_attempts = std::ranges::count_if(attempts, &Attempt::counts);
  return failed_attempts >= settings_.max_attempts ? RunState::kFailed : RunState::kWaiting;
}

std::span<const Attempt> LedgerState::attempts_at(RunId run) const {
  const auto found = attempts_.find(run);
  return found == attempts_.end() ? std::span<const Attempt>() : found->second;
}

const Attempt* LedgerState::find(Token token) const {
  if (const auto found = admitted_.find(token); found != admitted_.end()) {
    return &attempts_at(found->second.first)[found->second.second - 1];
  }
  const auto found = refused_.find(token);
  return found == refused_.end() ? nullptr : &found->second;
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

void LedgerState::apply(const Drain& drain) {
  if (members_.contains(drain.rank)) members_[drain.rank].draining = drain.draining;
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
  open_attempt(claim.run).owner = claim.owner;
}

std::string LedgerState::why_refused(const Admit& admit) const {
  if (admit.run >= settings_.run_count) {
    return fmt::format("the study has only {} runs, with ids from 0. Raise runs.count to add more",
                       settings_.run_count);
  }
  const std::span<const Attempt> attempts = attempts_at(admit.run);
  const Attempt* last = attempts.empty() ? nullptr : &attempts.back();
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
    refused_[admit.token] = {.run = admit.run,
                             .token = admit.token,
                             .state = Attempt::State::kFenced,
                             .reason = std::move(reason)};
    return;
  }
  Attempt& attempt =
      running_.contains(admit.run) ? attempts_[admit.run].back() : open_attempt(admit.run);
  attempt.token = admit.token;
  attempt.unbuffered = admit.unbuffered;
  attempt.state = Attempt::State::kLive;
  admitted_[admit.token] = {admit.run, attempt.number};
  if (admit.mesh) hold_to_one_mesh(attempt, {"", *admit.mesh});
}

void LedgerState::apply(const ComparePlaces& compare) {
  const Attempt* attempt = find(compare.token);
  for (const PlaceMesh& given : compare.places) {
    if (attempt && attempt->state == Attempt::State::kLive) hold_to_one_mesh(*attempt, given);
  }
}

uint32_t LedgerState::runs_without_centres() const {
  const auto own = meshes_.find("");
  if (own == meshes_.end()) return manifest_.size();
  const std::set<RunId>& gave = own->second.runs;
  const size_t live =
      std::ranges::count_if(running_, [&](RunId run) { return gave.contains(run); });
  return manifest_.size() + live - gave.size();
}

// An attempt that is fenced leaves no trace, so its mesh binds nobody afterwards.
void LedgerState::hold_to_one_mesh(const Attempt& attempt, const PlaceMesh& given) {
  auto& [runs, mesh] = meshes_[given.place];
  if (runs.empty()) mesh = given.mesh;
  const std::optional<double> distance = study::mesh_mismatch(given.mesh, mesh);
  if (!distance) return void(runs.insert(attempt.run));
  if (given.place.starts_with(study::kTimesOf)) {
    return apply(Fence{
        attempt.run, attempt.number,
        fmt::format("it sent \"{}\" at other times than run {} did, by about {:.2g}, so the maps "
                    "would mix different times. Undo any edit of the study's times or of the "
                    "solver's, or start again in a new directory",
                    given.place.substr(study::kTimesOf.size()), *runs.begin(), *distance)});
  }
  if (given.place.starts_with(study::kOrderOf)) {
    return apply(Fence{
        attempt.run, attempt.number,
        fmt::format("its {} is not that of run {}, so the maps would mix different places. If the "
                    "study's mesh was edited, put it back. If not, write every run's array in the "
                    "same order",
                    given.place, *runs.begin())});
  }
  const std::string what = given.place.empty() ? "mesh" : fmt::format("place \"{}\"", given.place);
  apply(Fence{attempt.run, attempt.number,
              fmt::format("its {} is not that of run {}: cells with the same ids lie about {:.2g} "
                          "apart, so the maps would mix different places. Give every run the same "
                          "mesh, numbered in the same way. If that run's was the wrong one, and it "
                          "has been counted, start again in a new directory",
                          what, *runs.begin(), *distance)});
}

void LedgerState::apply(const Fence& fence) {
  if (!running_.contains(fence.run)) return;
  Attempt& attempt = attempts_[fence.run].back();
  if (attempt.number != fence.attempt) return;
  attempt.final =
      fence.bad_input && std::ranges::any_of(attempts_[fence.run], [&](const Attempt& earlier) {
        return earlier.counts && earlier.reason == fence.reason;
      });
  attempt.reason = fence.reason;
  attempt.counts = true;
  if (!fence.counts) excuse(attempt, fence.doubtful);
  for (auto& [place, shared] : meshes_) shared.runs.erase(fence.run);
  end(attempt, Attempt::State::kFenced);
}

// A run that is not running gets an attempt that never starts, by which launchers hear of its end.
void LedgerState::apply(const Cancel& cancel) {
  if (cancel.run >= settings_.run_count || state_of(cancel.run) == RunState::kCommitted) return;
  const std::span<const Attempt> earlier = attempts_at(cancel.run);
  if (!earlier.empty() && is_cancelled(earlier.back())) return;
  if (!running_.contains(cancel.run)) open_attempt(cancel.run);
  Attempt& attempt = attempts_[cancel.run].back();
  apply(Fence{cancel.run, attempt.number, kCancelled});
  attempt.final = true;
}

void LedgerState::apply(const Commit& commit) {
  const auto is_live = [this](Token token) {
    const Attempt* attempt = find(token);
    return attempt && attempt->state == Attempt::State::kLive;
  };
  const std::set<Token> distinct(commit.tokens.begin(), commit.tokens.end());
  if (commit.epoch != epoch() + 1 || distinct.empty() || distinct.size() != commit.tokens.size() ||
      !std::ranges::all_of(distinct, is_live)) {
    return;
  }
  for (Token token : commit.tokens) {
    Attempt& attempt = attempts_[find(token)->run].back();
    attempt.epoch = commit.epoch;
    manifest_.push_back(attempt.run);
    end(attempt, Attempt::State::kCommitted);
  }
  for (const uint32_t field : commit.rounded_fields) first_rounded_.emplace(field, commit.epoch);
  epochs_.push_back({commit.proposal, static_cast<uint32_t>(manifest_.size()), index_,
                     static_cast<uint32_t>(attempts_.size() - manifest_.size())});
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
  if (!attempts_.contains(reset.run)) return;
  for (Attempt& attempt : attempts_[reset.run]) {
    if (reset.attempt == 0) attempt.counts = attempt.final = attempt.doubtful = false;
    if (reset.attempt == attempt.number && attempt.counts && !attempt.final && !attempt.doubtful)
      excuse(attempt, reset.doubtful);
  }
}

void LedgerState::excuse(Attempt& attempt, bool doubtful) {
  const auto earlier = std::ranges::count_if(attempts_[attempt.run], &Attempt::doubtful);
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
  const Attempt* attempt = find(timer.token);
  if (attempt && attempt->open()) timers_[timer.token] = timer;
}

void LedgerState::apply(const CopyTimer& timer) {
  if (members_.contains(timer.rank)) members_[timer.rank].copying = timer;
}

void LedgerState::apply(const SilenceTimer& timer) {
  if (members_.contains(timer.rank)) members_[timer.rank].silent_ms = timer.silent_ms;
}

Attempt& LedgerState::open_attempt(RunId run) {
  std::vector<Attempt>& attempts = attempts_[run];
  running_.insert(run);
  attempts.push_back({.run = run, .number = static_cast<uint32_t>(attempts.size() + 1)});
  return attempts.back();
}

void LedgerState::end(Attempt& attempt, Attempt::State state) {
  attempt.state = state;
  running_.erase(attempt.run);
  timers_.erase(attempt.token);
  ended_.emplace_back(attempt.run, attempt.number);
}

}  // namespace quorra::protocol
