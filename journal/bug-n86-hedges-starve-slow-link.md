# N86, N87: clients on a slow link or a slow validator

Found by models that stressed the cluster and tested the clients. At 1 to 6 Mbit/s, `submit`, `get --full` and `log` never finished: hedges started by elapsed time,
three copies shared the link, and the most advanced was canceled. One validator that sent one entry in each page made `log` time out, because a chunk of 1,024 entries stayed with its source and was yielded whole.

**Fix.**

- A download is still hedged, because only a second request tells a slow link from a slow liar. A hedge that is not twice as fast is canceled, and the pause before the next grows fourfold.
- An upload of over 256 KiB is not repeated while its connection shows activity, for as long as it takes at 64 KiB/s. Bytes written show nothing, because 2 MiB fit into buffers.
- A log reader yields each page, leaves a source after 1 s of one chunk, and reads chunks in parallel only while pages take under 1 s.

**Tests.** `client/progress_test.go`.

**Cost.** A lying ingress can delay a bundle of over 256 KiB by 16 s for each MiB. A backlog reaches full parallelism after seven chunks.
An upload must still end within the validity of its signature, 60 s by default.
