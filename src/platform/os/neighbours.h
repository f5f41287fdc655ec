// How a new solver gets resumption keys from a process on its own machine, and so needs no key
// exchange (journal/cost-of-a-run.md).
//
// One process that has keys listens at the abstract Unix socket "quorra-keys-UID-STUDY", where
// STUDY is the timeline's hash from a link's hello. Each side first asks the kernel whether the
// other runs as the same user, who could read its memory anyway. They then have a ShortTalk, with
// the socket's name for the listener's address. The caller says nothing, and the listener answers
// with its keys, as in a link's first frame. So the keys go only to a holder of the secret, and
// reach no network, file or environment.
#pragma once

#include "platform/os/listener.h"
#include "platform/os/resumption_keys.h"
#include "platform/os/short_talk.h"

namespace quorra::inline platform {

// Nothing here fails: without a neighbour's keys, a link has its own key exchange.
class Neighbours {
 public:
  // A neighbour that is paused delays a solver's first link by this much.
  static constexpr Duration kPatience = 250ms;

  Neighbours(OsLoop& loop, const LinkKey& key, std::shared_ptr<ResumptionKeys> keys,
             Duration patience = kPatience);
  ~Neighbours();

  // Asks for keys, and drops `waiting` when it has them or has given up. Call it at most once.
  void ask(std::shared_ptr<void> waiting);
  // From now on it answers those who ask, unless it has no keys, or another process does that.
  void answer_if_nobody_does();

 private:
  struct Talk;
  Listener::Stranger answer(Descriptor caller, const Task& release);

  OsLoop& loop_;
  const LinkKey key_;
  const std::shared_ptr<ResumptionKeys> keys_;
  const Duration patience_;
  const std::string name_;
  std::unique_ptr<Talk> asking_;
  std::optional<Listener> listener_;
  int listening_at_ = -1;
};

}  // namespace quorra::inline platform
