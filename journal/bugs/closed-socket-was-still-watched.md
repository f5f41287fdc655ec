# A socket was still watched after libcurl had closed it

**How it showed.** The Thread sanitizer reported races on file descriptors in coordinators that were cut off from etcd.

**Found by.** The Thread sanitizer.

**Cause.** libcurl closes a socket that is still connecting without its callback, and only then says to stop watching it. The event loop
then gave the kernel a number that another thread might have been given meanwhile. No harm was seen.

**Fix.** No socket is watched while libcurl runs ([`client.h`](../../src/platform/curl/client.h)).

**Cost.** Two more system calls for each busy connection to etcd, each time that one of them is ready.

**Test.** `CurlClient.LeavesASocketAloneThatWasClosedWhileItConnected`.
