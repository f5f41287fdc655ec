#pragma once

#include <map>
#include <optional>

#include "protocol/wire/channel.h"
#include "simulated/node.h"

namespace quorra::client {

// Plays a rank or a leader: it records what it hears, and says what the test tells it to.
class FakeServer {
 public:
  FakeServer(simulated::Fabric& fabric, const Address& address) : node(fabric, address) {
    node.listen([this](std::unique_ptr<Link> link) {
      const int id = ++links;
      const auto hear = [this, id](wire::Message& message, Buffer payload) {
        heard_.emplace_back(message, payload);
        if (answer) channels_.at(id).send(*answer);
      };
      const auto forget = [this, id](const std::string&) { channels_.erase(id); };
      channels_.try_emplace(id, std::move(link), protocol::Channel::Handlers{hear, forget});
    });
  }

  void say(const wire::Message& message) {
    for (auto& [id, channel] : channels_) channel.send(message);
  }
  void hang_up() { channels_.clear(); }

  // Forgets them, and any others.
  template <class Kind>
  std::vector<std::pair<Kind, Buffer>> take() {
    std::vector<std::pair<Kind, Buffer>> taken;
    for (auto& [message, payload] : std::exchange(heard_, {})) {
      if (auto* wanted = std::get_if<Kind>(&message)) taken.emplace_back(*wanted, payload);
    }
    return taken;
  }

  simulated::Node node;
  std::optional<wire::Message> answer;  // to everything
  int links = 0;

 private:
  std::map<int, protocol::Channel> channels_;
  std::vector<std::pair<wire::Message, Buffer>> heard_;
  Ticker pulse_{node, 1s, [this] { say(wire::Alive{}); }};
};

}  // namespace quorra::client
