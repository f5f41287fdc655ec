#include "client/parameters.h"

#include "client/waiter.h"
#include "study/directory/replay.h"

namespace quorra::client {

std::string fetch_parameters(const quorra_options& options) {
  const RunId run = choose_run(options);
  const study::StudyDirectory directory(choose_dir(options));
  const AttachConfig config = make_attach_config(options, directory, run, 1);
  if (!config.replay.empty()) {
    if (const auto text = read_file(study::parameters_of_replay(config.replay))) return *text;
    throw UserError("the replay has lost its parameters. Begin it again.");
  }
  AsyncTransport transport(directory);
  transport.ask_for_parameters(run);
  const std::atomic<bool> given_up = false;
  wire::Parameters answer;
  Waiter(transport, config, options, given_up).until([&](const AsyncTransport::News& news) {
    if (news.parameters) answer = *news.parameters;
    return news.parameters.has_value();
  });
  if (!answer.problem.empty()) throw UserError(answer.problem);
  return answer.text;
}

}  // namespace quorra::client
