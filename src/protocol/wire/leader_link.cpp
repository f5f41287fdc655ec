#include "protocol/wire/leader_link.h"

#include <algorithm>

#include "study/timeouts.h"

namespace quorra::protocol {
namespace {

constexpr Duration kFirstPause = 10ms;
constexpr uint32_t kMostDoublings = 8;

Duration any_up_to(Loop& loop, Duration most) {
  return Duration(loop.random() % (most.count() + 1));
}

}  // namespace

LeaderLink::LeaderLink(Loop& loop, Network& network, Contacts& contacts, Handlers handlers,
                       Caller caller)
    : loop_(loop),
      contacts_(contacts),
      handlers_(std::move(handlers)),
      caller_(caller),
      calls_(loop, network,
             {std::bind_front(&LeaderLink::receive, this),
              [this](const Address& from, const std::string& reason) {
                if (channel_ && from == address_) hang_up(reason);
              }},
             /*is_patient=*/caller != Caller::kRank),
      watchdog_(loop, study::kLeaderLinkTick, [this] { watch(); }) {
  loop_.after({}, lifetime_.guard([this] { dial(); }));
}

void LeaderLink::send(const wire::Message& message) {
  if (std::exchange(resting_, false)) excused_until_ = loop_.now();
  if (channel_) channel_->send(message);
}

void LeaderLink::watch() {
  // If this tick is late, so is the rest of this process, which may not even have called yet.
  const Time now = loop_.now();
  const Duration lateness = now - std::exchange(last_tick_, now) - 2 * study::kLeaderLinkTick;
  if (channel_ && lateness > 0s) excused_until_ = std::min(now, now - silence() + lateness);
  if (resting_) return;
  const Link::Wait wait = channel_ ? channel_->wait() : Link::Wait::kNone;
  // If all gave up before their turn each time, the leader would answer only those who had gone.
  const Duration patience =
      (study::kLeaderSilence + 3 * spread_) * (1 << std::min(mute_links_, kMostDoublings));
  if (channel_ && wait == Link::Wait::kNone && silence() > patience) {
    mute_links_ += caller_ != Caller::kRank && !trouble_.empty() && calls_.was_greeted(address_);
    hang_up("no answer");
  }
  // A standby that answers at once does not count, nor the link on which the leader last spoke.
  const bool is_kept_waiting = channel_ && !trouble_.empty() &&
                               now - turned_at_ > study::kLeaderLinkTick &&
                               (wait != Link::Wait::kNone || calls_.was_greeted(address_));
  ticks_untaken_ = is_kept_waiting ? 0 : ticks_untaken_ + 1;
  // A coordinator that says to wait is alive and within reach, and more calls would only slow it.
  if (wait == Link::Wait::kGreeted && caller_ != Caller::kRank &&
      silence() < study::kLeaderSearchAfter) {
    return;
  }
  if (++ticks_without_leader_ * study::kLeaderLinkTick >= study::kLeaderSearchAfter + search_delay_)
    search();
}

Duration LeaderLink::silence() const {
  return loop_.now() - std::max(channel_->last_heard(), excused_until_);
}

void LeaderLink::search() {
  const bool may_dial = loop_.now() >= search_may_dial_at_;
  if (may_dial) search_may_dial_at_ = loop_.now() + courtesy();
  if (!may_dial && caller_ == Caller::kRequest) return;
  const bool votes =
      handlers_.vote && ticks_without_leader_ >= study::kVoteAfter / study::kLeaderLinkTick;
  if (may_dial)
    calls_.call_all([this] { return contacts_.coordinators(); }, channel_ ? address_ : "");
  calls_.ask_all_but(trouble_.empty() ? address_ : "", caller_ == Caller::kAttempt,
                     ticks_untaken_ * study::kLeaderLinkTick,
                     votes ? handlers_.vote() : std::nullopt);
}

// The least pause between two calls.
Duration LeaderLink::courtesy() {
  if (caller_ == Caller::kRank) return {};
  const Duration pause = study::pause_in_trouble(
      ticks_without_leader_ * study::kLeaderLinkTick,
      caller_ == Caller::kAttempt ? study::kLongestSolverPause : study::kLongestRequestPause);
  return pause > study::kLongestLeaderRedialPause ? jittered(loop_, pause) : Duration{};
}

void LeaderLink::hear_of(const Address& leader, bool first_hand) {
  if (!channel_ && first_hand) suggested_ = leader;  // for when the pause is over
  // A standby's word may be old, so it is no reason to leave a leader that has spoken.
  if (!channel_ || leader == address_ || (trouble_.empty() && !first_hand)) return;
  suggested_ = leader;
  failures_ = 0;
  // A link on which a leader has fallen silent is no place in line.
  trouble_.empty() ? hang_up("another leads") : move_on("another leads");
}

void LeaderLink::note(const Head& published) {
  if (published.index > seen_.index) seen_ = published;
}

void LeaderLink::dial() {
  address_ = std::exchange(suggested_, {});
  if (address_.empty()) {
    const std::vector<Address> known = contacts_.coordinators();
    if (known.empty()) return move_on("none is listed in the study's directory");
    address_ = known[turn_++ % known.size()];
  }
  channel_ = &calls_.call(address_);
  turned_at_ = loop_.now();
  if (!calls_.owes_answer(address_)) excused_until_ = turned_at_;
  Task(handlers_.on_connected)();
}

void LeaderLink::receive(const Address& from, wire::Message& message) {
  const bool is_in_use = channel_ && from == address_;
  const auto* redirect = std::get_if<wire::Redirect>(&message);
  if (!redirect && is_in_use) return hear_leader(message);
  if (!redirect) {
    // It answers what the owner said before moving on, and would not say all that again.
    calls_.hang_up(from);
    hear_of(from, /*first_hand=*/true);
  } else if (is_in_use && redirect->leader != from) {
    suggested_ = redirect->leader;
    move_on("it does not lead");
  } else if (!redirect->leader.empty()) {
    hear_of(redirect->leader, redirect->leader == from);
  }
}

void LeaderLink::hear_leader(wire::Message& message) {
  ticks_without_leader_ = 0;  // even one that is behind is no cause for complaint to the standbys
  ticks_untaken_ = 0;
  mute_links_ = 0;
  calls_.keep_only(address_);
  if (std::holds_alternative<wire::Behind>(message)) {
    return hang_up("it is behind what this run has seen, as if the study had been rolled back");
  }
  failures_ = 0;
  turn_ = 0;
  trouble_.clear();
  resting_ |= std::holds_alternative<wire::Rest>(message);
  if (const auto* admitted = std::get_if<wire::Admitted>(&message)) note(admitted->published);
  if (const auto* list = std::get_if<wire::Coordinators>(&message)) {
    note(list->published);
    if (const Duration spread = study::spread_of_crowd(list->attempts);
        std::exchange(spread_, spread) != spread) {
      search_delay_ =
          any_up_to(loop_, 2 * spread) / study::kLeaderLinkTick * study::kLeaderLinkTick;
    }
    if (std::exchange(learnt_, list->addresses) != list->addresses) contacts_.learn(learnt_);
    return;
  }
  const auto on_message = handlers_.on_message;  // a copy, because it may destroy this object
  on_message(message);
}

void LeaderLink::hang_up(const std::string& reason) {
  move_on(reason);
  calls_.hang_up(address_);
}

void LeaderLink::move_on(const std::string& reason) {
  trouble_ = "coordinator " + address_ + ": " + reason;
  // A call that nobody took has cost nothing.
  const bool was_taken = std::exchange(channel_, nullptr) && calls_.was_greeted(address_);
  resting_ = false;
  const Duration longest =
      loop_.now() < hurries_until_ ? 3 * kFirstPause : study::kLongestLeaderRedialPause;
  const Duration pause = std::min(longest, kFirstPause * (1 << std::min(failures_++, 10u)));
  const bool follow_at_once = !suggested_.empty() && failures_ == 1;
  const Duration turn = was_taken ? any_up_to(loop_, spread_) : Duration{};
  loop_.after(follow_at_once ? Duration{} : std::max({jittered(loop_, pause), courtesy(), turn}),
              lifetime_.guard([this] { dial(); }));
}

}  // namespace quorra::protocol
