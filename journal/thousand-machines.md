# Service on 995 machines

**The question that one machine cannot answer.** On 995 one-core machines, 59% of requests once failed. [Relays](relays.md) remove the cause in a model that has no chunks, keys, leases, handshakes or tunnels.
Do 995 real machines carry the whole reference load from a young bucket, with garbage collection, through a job in which five nodes and control's leader are killed? The collapse did not show on 300 machines, so no smaller cluster can tell.

Thirty one-core machines rehearse the scripts first, since relays begin at 25 nodes.

**Only 500 machines were to be had.** So the question became: on 495 one-core machines, does 8b37ca8 fail under the whole reference load, and does today's code serve it on the same set?
