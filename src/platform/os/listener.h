#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>
#include <functional>
#include <list>
#include <memory>
#include <optional>

#include "platform/os/address.h"
#include "platform/os/os_loop.h"

namespace quorra::inline platform {

// Accepts connections, and holds their callers as strangers until they have proved themselves.
// Strangers can use up neither the process's descriptors nor every place at the door.
class Listener {
 public:
  // Owns a caller's connection. The listener drops it to make room for another.
  using Stranger = std::shared_ptr<void>;
  // Begins to check a caller. A later task must call `release`, once, whatever the verdict. That
  // drops the listener's hold on the stranger.
  using Vet = std::function<Stranger(Descriptor caller, Task release)>;

  // Listens at once on the port's socket. Throws NetworkError.
  Listener(OsLoop& loop, BoundPort port, size_t most_strangers);

  void start(Vet vet);
  // For how long it has had more callers than it could accept. A lack of descriptors does not
  // count, since time will not mend that.
  Duration backlog() const { return behind_since_ ? loop_.now() - *behind_since_ : Duration{}; }

 private:
  struct Place {
    Time arrived;
    Stranger stranger;
  };

  void await_callers();
  void accept_some();
  bool has_descriptor_for_caller();
  void pause();
  bool evict_oldest();

  OsLoop& loop_;
  asio::posix::stream_descriptor socket_;
  const std::vector<Descriptor> twins_;
  const size_t most_strangers_;
  Vet vet_;
  std::list<Place> places_;
  std::optional<Time> behind_since_;
  Lifetime lifetime_;
};

}  // namespace quorra::inline platform
