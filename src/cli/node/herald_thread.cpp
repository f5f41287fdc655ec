#include "cli/node/herald_thread.h"

#include "platform/os/signals_blocked.h"
#include "rank/herald.h"
#include "study/directory/contacts.h"

namespace quorra::cli {
namespace {

// A rank with little to read calls within this time, and is spared a second key exchange.
constexpr Duration kQuickStart = 200ms;

}  // namespace

HeraldThread::HeraldThread(const Node& node) {
  const SignalsBlocked blocked;
  thread_ = std::jthread([this, &node, credentials = node.directory().credentials()] {
    OsNetwork network(loop_, credentials);
    study::FileContacts contacts(node.directory().path());
    std::optional<rank::Herald> herald;
    loop_.after(kQuickStart, [&] { herald.emplace(loop_, network, contacts, node.spec().name); });
    loop_.run();
  });
}

}  // namespace quorra::cli
