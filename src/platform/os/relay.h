#pragma once

#include <map>
#include <set>

#include "platform/env/network.h"
#include "platform/os/handshake.h"
#include "platform/os/listener.h"

namespace quorra::inline platform {

// Passes solvers' links on to the study's servers, so that solvers need reach only one port
// (relay_opening.h). It holds no byte of theirs: what one side cannot yet take stays unread on the
// other. Destroying it breaks the links, which their ends then open anew.
//
// Use it only on the loop's thread.
class Relay {
 public:
  // The only addresses that it calls.
  struct Servers {
    std::set<Address> coordinators, ranks;
  };
  struct Options {
    size_t most_links = most_within_descriptor_limit();  // each takes two descriptors
    std::string host;                                    // as it calls itself when it is asked
    Task on_full = [] {};                                // it has turned a caller away
  };

  // Listens at once. Throws NetworkError.
  Relay(OsLoop& loop, const Credentials& credentials, BoundPort port, Options options);
  ~Relay();

  // Links that are open stay so.
  void serve(Servers servers) { servers_ = std::move(servers); }
  size_t links() const { return passages_.size(); }

 private:
  class Passage;

  static size_t most_within_descriptor_limit();
  std::string why_not(const Address& server) const;

  OsLoop& loop_;
  const LinkKey key_;
  const Options options_;
  Servers servers_;
  Bytes room_;  // that all passages share
  size_t to_coordinators_ = 0;
  Listener listener_;  // which holds each passage until it is on its way to a server
  std::map<Passage*, std::shared_ptr<Passage>> passages_;
};

}  // namespace quorra::inline platform
