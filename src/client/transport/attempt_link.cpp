#include "client/transport/attempt_link.h"

#include <algorithm>

#include "study/timeouts.h"

namespace quorra::client {

AttemptLink::AttemptLink(Loop& loop, Network& network, Contacts& contacts, wire::Attach attach,
                         Handlers handlers)
    : loop_(loop),
      network_(network),
      contacts_(contacts),
      attach_(attach),
      handlers_(std::move(handlers)),
      heartbeat_(loop, study::kSolverHeartbeat, [this] {
        if (leader_ && !leader_->resting()) report();
      }) {
  call();
}

void AttemptLink::call() {
  leader_.emplace(
      loop_, network_, contacts_,
      protocol::LeaderLink::Handlers{[this] { introduce(); },
                                     [this](wire::Message& message) { receive(message); }},
      protocol::LeaderLink::Caller::kAttempt);
}

void AttemptLink::advance(uint32_t slabs_sent) {
  if (std::exchange(progress_.slabs_sent, slabs_sent) != slabs_sent) progress_.idle_ms = 0;
}

void AttemptLink::seal(std::vector<uint32_t> rounded_fields,
                       std::vector<protocol::PlaceMesh> places) {
  progress_.places = std::move(places);
  progress_.rounded_fields = std::move(rounded_fields);
  progress_.sealed = true;
  report();
}

void AttemptLink::abandon(std::string reason, bool counts, bool bad_input, bool doubtful) {
  if (abandon_) return;
  abandon_ = {attach_.attempt.token, std::move(reason), counts, bad_input, doubtful};
  if (leader_) leader_->send(*abandon_);
}

void AttemptLink::introduce() {
  ++introductions_;
  if (!leader_) return;
  leader_->send(wire::Attach{attach_.attempt, attach_.senders, leader_->seen()});
  if (abandon_) leader_->send(*abandon_);
  report();
}

void AttemptLink::report() {
  if (leader_ && admitted_ && !abandon_) leader_->send(progress_);
}

void AttemptLink::end_rest() {
  if (!leader_ || !leader_->resting()) return;
  abandon_ ? leader_->send(*abandon_) : leader_->send(progress_);
}

void AttemptLink::wait(const wire::RetryLater& retry) {
  const Duration delay = std::chrono::milliseconds(retry.delay_ms);
  if (retry.hang_up && !admitted_ && !abandon_) {
    loop_.after(jittered(loop_, delay), lifetime_.guard([this] { call(); }));
    return leader_.reset();
  }
  loop_.after(delay, lifetime_.guard([this, answered = introductions_] {
    if (answered == introductions_) introduce();
  }));
}

void AttemptLink::receive(wire::Message& message) {
  const Handlers handlers = handlers_;  // a copy, because they may destroy this object
  if (const auto* admitted = std::get_if<wire::Admitted>(&message)) {
    if (abandon_) return leader_->send(*abandon_);
    const bool first = !std::exchange(admitted_, true);
    report();
    directions_.routes = admitted->routes;
    first ? handlers.on_admitted(*admitted) : handlers.on_directions(Directions(directions_));
  } else if (const auto* routes = std::get_if<wire::Routes>(&message)) {
    directions_.routes = *routes;
    if (admitted_) handlers.on_directions(Directions(directions_));
  } else if (const auto* order = std::get_if<wire::HandOff>(&message)) {
    if (progress_.sealed && std::exchange(directions_.hand_off, *order) != *order)
      handlers.on_directions(Directions(directions_));
  } else if (const auto* timer = std::get_if<wire::StepTimer>(&message)) {
    if (timer->slabs_sent == progress_.slabs_sent)
      progress_.idle_ms = std::max(progress_.idle_ms, timer->idle_ms);
  } else if (const auto* rest = std::get_if<wire::Rest>(&message)) {
    const bool wanted = !progress_.sealed && !abandon_;  // either may have crossed it
    loop_.after(wanted ? rest->ms * 1ms : 0ms, lifetime_.guard([this] { end_rest(); }));
  } else if (const auto* retry = std::get_if<wire::RetryLater>(&message)) {
    wait(*retry);
  } else if (const auto* outcome = std::get_if<wire::Outcome>(&message)) {
    leader_.reset();
    handlers.on_outcome(*outcome);
  }
}

}  // namespace quorra::client
