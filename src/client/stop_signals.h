#pragma once

#include <cstdint>

namespace quorra::client {

// Tells whether the solver has been asked to stop, as by a scheduler at its time limit. Many catch
// that signal, and leave their loop just as they do at a run's end. See
// journal/runs-of-any-length.md.
class StopSignals {
 public:
  // Begins to watch.
  StopSignals();

  // Wraps each handler that the solver now has for such a signal. The handler is still called, with
  // its own flags and mask. A signal that is not caught is left alone.
  static void watch();
  // The last that has come since this object was made, or one that is blocked and waits; or else 0.
  int came() const;

 private:
  const uint32_t earlier_;
};

}  // namespace quorra::client
