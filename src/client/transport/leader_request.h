#pragma once

#include "protocol/wire/leader_link.h"

namespace quorra::client {

// Puts one request to whichever coordinator leads, on a link of its own, until it is answered.
// Destroy it from inside `on_answer`, or it may be answered again.
template <class Answer>
class LeaderRequest {
 public:
  LeaderRequest(Loop& loop, Network& network, Contacts& contacts, wire::Message request,
                std::function<void(const Answer&)> on_answer)
      : leader_(loop, network, contacts,
                {[this, request = std::move(request)] { leader_.send(request); },
                 [on_answer = std::move(on_answer)](wire::Message& message) {
                   if (const auto* answer = std::get_if<Answer>(&message)) on_answer(*answer);
                 }},
                protocol::LeaderLink::Caller::kRequest) {}

  const std::string& trouble() const { return leader_.trouble(); }

 private:
  protocol::LeaderLink leader_;
};

}  // namespace quorra::client
