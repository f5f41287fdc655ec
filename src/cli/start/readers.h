// Commands that read a stopped study share one start of its servers. Each holds a shared lock until
// its process ends. Where the file system gives none, they only lose that sharing.
#pragma once

#include <functional>

#include "study/directory/directory.h"

namespace quorra::cli {

// Call it before asking whether the servers run. It waits while a reader is stopping them.
void join_readers(const study::StudyDirectory& directory);

// For the reader that started the servers. Returns once it is the only one left, or `gives_up`.
void await_other_readers(const std::function<bool()>& gives_up);

}  // namespace quorra::cli
