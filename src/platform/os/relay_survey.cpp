#include "platform/os/relay_survey.h"

#include <list>

#include "platform/os/relay_opening.h"

namespace quorra::inline platform {
namespace {

constexpr Duration kLongestSurvey = 1s;

// Says one text to a relay, and hears its answer or why there is none.
class RelayQuestion {
 public:
  using Heard = std::function<void(const std::string&)>;

  RelayQuestion(OsLoop& loop, const LinkKey& key, const Address& relay, const std::string& text,
                const Heard& on_heard, const Heard& on_failed) {
    dialing_ = Socket::dial(loop, relay, [=, this, &loop](auto socket, const std::string& problem) {
      socket_ = std::move(socket);
      if (!socket_) return on_failed(problem);
      const Task ask = [this, text] { talk_.value().say(text); };
      talk_.emplace(loop, *socket_, key, Handshake::Side::kDialer, kRelaysName,
                    ShortTalk::Handlers{ask, on_heard, on_failed});
    });
  }

 private:
  std::shared_ptr<void> dialing_;
  std::unique_ptr<Socket> socket_;
  std::optional<ShortTalk> talk_;
};

}  // namespace

std::vector<RelayFinding> survey_relays(const Credentials& credentials,
                                        const std::vector<Address>& addresses,
                                        const Address& server, bool one_is_enough) {
  OsLoop loop;
  const LinkKey key(credentials);
  std::vector<RelayFinding> findings(addresses.size());
  std::list<RelayQuestion> questions;
  size_t open = addresses.size();
  for (size_t i = 0; i < addresses.size(); ++i) {
    findings[i] = {.address = addresses[i], .problem = "it does not answer"};
    const auto conclude = [&, i](const std::string& problem) {
      findings[i].problem = problem;
      if (--open == 0 || (one_is_enough && problem.empty())) loop.stop();
    };
    const auto ask_for_server = [&, i, conclude](const std::string& host) {
      findings[i] = {addresses[i], host, "it gets no answer from " + server};
      if (server.empty()) return conclude("");
      questions.emplace_back(loop, key, addresses[i], server, conclude, conclude);
    };
    questions.emplace_back(loop, key, addresses[i], "", ask_for_server, conclude);
  }
  loop.after(kLongestSurvey, [&] { loop.stop(); });
  if (open > 0) loop.run();
  return findings;
}

}  // namespace quorra::inline platform
